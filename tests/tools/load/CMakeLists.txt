furrow_add_test(load DEPENDS furrow_load)
