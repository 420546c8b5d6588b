furrow_add_library(network DEPENDS furrow_messages OpenSSL::SSL)
