furrow_add_library(json DEPENDS furrow_common Boost::json)
