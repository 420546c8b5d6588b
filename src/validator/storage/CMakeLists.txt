find_library(ZSTD_LIBRARY libzstd.a REQUIRED)
furrow_add_library(storage DEPENDS furrow_messages ${ZSTD_LIBRARY})
# g++ 12 wrongly reports moves of a disengaged std::optional as reads of uninitialized memory.
target_compile_options(furrow_storage PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
