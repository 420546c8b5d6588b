find_library(ZSTD_LIBRARY libzstd.a REQUIRED)
furrow_add_library(network DEPENDS furrow_messages OpenSSL::SSL ${ZSTD_LIBRARY})
