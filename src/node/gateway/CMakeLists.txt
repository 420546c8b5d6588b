find_library(ZLIB_LIBRARY libz.a REQUIRED)
furrow_add_library(gateway DEPENDS furrow_history_index furrow_json Boost::url ${ZLIB_LIBRARY})
file(GLOB part_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(furrow_gateway PRIVATE ${part_sources})
set_source_files_properties(monitoring/version.cpp PROPERTIES COMPILE_DEFINITIONS FURROW_VERSION="${PROJECT_VERSION}")

include(${PROJECT_SOURCE_DIR}/cmake/WebPage.cmake)
furrow_embed_web_page(web_files.inc)
target_include_directories(furrow_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
