furrow_add_library(sync DEPENDS furrow_messages)
# g++ 12 wrongly reports moves of a disengaged std::optional as reads of uninitialized memory.
target_compile_options(furrow_sync PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
