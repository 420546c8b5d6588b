cmake_minimum_required(VERSION 3.25)
project(furrow VERSION 0.6.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

include(cmake/Options.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)
enable_testing()

file(GLOB_RECURSE directory_lists CONFIGURE_DEPENDS src/CMakeLists.txt tests/CMakeLists.txt bench/CMakeLists.txt)
foreach(directory_list IN LISTS directory_lists)
  cmake_path(GET directory_list PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
