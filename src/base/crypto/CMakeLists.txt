furrow_add_library(crypto DEPENDS furrow_common Boost::headers OpenSSL::Crypto ${SODIUM_LIBRARY})
