set(FURROW_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty for none")
option(FURROW_BUILD_FUZZERS "Instrument for libFuzzer and define the fuzzer targets; needs Clang" OFF)

# Designated initializers may omit members, which are then value-initialized.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer)
# Collecting garbage less often saves g++ a tenth of its time.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:--param=ggc-min-heapsize=500000>)
add_link_options(-fuse-ld=mold)
# Compressed debug sections and thin archives halve the size of a build directory.
add_link_options(LINKER:--compress-debug-sections=zlib)
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qc --thin <TARGET> <LINK_FLAGS> <OBJECTS>")
set(CMAKE_CXX_ARCHIVE_APPEND "<CMAKE_AR> q --thin <TARGET> <LINK_FLAGS> <OBJECTS>")

if(FURROW_SANITIZERS)
  add_compile_options(-fsanitize=${FURROW_SANITIZERS} -fno-sanitize-recover=all)
  # Instrumented code makes g++ 12 report reads of uninitialized memory in std::regex, std::optional and std::variant.
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_link_options(-fsanitize=${FURROW_SANITIZERS})
else()
  add_link_options(-static-libstdc++ -static-libgcc)
endif()

# Asio's handlers have fences, about which g++ warns at every use. Ignoring a fence can only add reports of races.
if(FURROW_SANITIZERS STREQUAL thread)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()

if(FURROW_BUILD_FUZZERS)
  # Clang 19 reports a deprecated call inside std::stable_sort of libstdc++ 12.
  add_compile_options(-fsanitize=fuzzer-no-link -Wno-deprecated-declarations)
endif()
