furrow_add_library(client DEPENDS furrow_exchange furrow_protocol furrow_json OpenSSL::SSL)
