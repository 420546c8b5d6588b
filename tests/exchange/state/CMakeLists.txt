furrow_add_test(state DEPENDS furrow_state)
