furrow_add_library(v2 DEPENDS furrow_v4)
