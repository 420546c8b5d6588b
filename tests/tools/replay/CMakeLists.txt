furrow_add_test(replay DEPENDS furrow_replay)
