furrow_add_library(crypto DEPENDS furrow_common Boost::headers OpenSSL::Crypto ${SODIUM_LIBRARY})
furrow_add_avx2_copy(furrow_crypto batch_kernel.cpp challenge.cpp comb_table.cpp ed25519_kernel.cpp signing_kernel.cpp)
