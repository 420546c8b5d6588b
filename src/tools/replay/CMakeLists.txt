furrow_add_library(replay DEPENDS furrow_load)
