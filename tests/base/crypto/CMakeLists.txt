furrow_add_test(crypto DEPENDS furrow_crypto)
