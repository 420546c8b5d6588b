include(GoogleTest)

# Defines the library furrow_<name> from the .cpp files in the current directory.
#
# Its headers are included as "<name>/file.h" through an include directory that holds this library alone. A source
# file can therefore include only the libraries listed in DEPENDS and their dependencies; anything else fails to compile.
function(furrow_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" DEPENDS)
  set(include_directory ${PROJECT_BINARY_DIR}/furrow_include/${name})
  file(MAKE_DIRECTORY ${include_directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${include_directory}/${name} SYMBOLIC)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|_fuzzer|/main)\\.cpp$")
  if(sources)
    add_library(furrow_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(furrow_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(furrow_${name} ${scope} ${include_directory})
  target_link_libraries(furrow_${name} ${scope} ${arg_DEPENDS})
endfunction()

# Defines the GoogleTest executable <name>_test from the *_test.cpp files in the current directory.
# With FURROW_BUILD_FUZZERS, each *_fuzzer.cpp file there becomes a libFuzzer executable with the same dependencies.
function(furrow_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" DEPENDS)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${arg_DEPENDS} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 600)
  if(FURROW_BUILD_FUZZERS)
    file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
    foreach(source IN LISTS fuzzer_sources)
      cmake_path(GET source STEM fuzzer)
      add_executable(${fuzzer} ${source})
      set_target_properties(${fuzzer} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzzers)
      target_link_libraries(${fuzzer} PRIVATE ${arg_DEPENDS} -fsanitize=fuzzer)
    endforeach()
  endif()
endfunction()

# Defines the Google Benchmark executable <name>_benchmark from the *_benchmark.cpp files in the current directory.
function(furrow_add_benchmark name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" DEPENDS)
  file(GLOB sources CONFIGURE_DEPENDS *_benchmark.cpp)
  add_executable(${name}_benchmark ${sources})
  set_target_properties(${name}_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
  target_link_libraries(${name}_benchmark PRIVATE ${arg_DEPENDS} benchmark::benchmark_main)
endfunction()

# Compiles a library of the executor thread with -O3, which saves 3 to 6% (journal/executor-speed.md).
function(furrow_optimize_library name)
  if(NOT FURROW_SANITIZERS)
    # At -O3, g++ 12 reports an overflow in fmt 9 that cannot happen.
    target_compile_options(furrow_${name} PRIVATE -O3 $<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow>)
  endif()
endfunction()

# Compiles the given sources of `target` a second time, for the AVX2 kernel. See src/base/crypto/kernel_target.h.
function(furrow_add_avx2_copy target)
  add_library(${target}_avx2 OBJECT ${ARGN})
  target_compile_definitions(${target}_avx2 PRIVATE FURROW_KERNEL_AVX2 $<TARGET_PROPERTY:${target},COMPILE_DEFINITIONS>)
  target_include_directories(${target}_avx2 PRIVATE $<TARGET_PROPERTY:${target},INCLUDE_DIRECTORIES>)
  target_sources(${target} PRIVATE $<TARGET_OBJECTS:${target}_avx2>)
  # ThreadSanitizer makes this copy's limb arrays so slow that its tests reach their timeout. It still instruments the
  # AVX-512 copy, which accesses the same shared tables.
  if(FURROW_SANITIZERS STREQUAL thread)
    target_compile_options(${target}_avx2 PRIVATE -fno-sanitize=thread)
  endif()
endfunction()
