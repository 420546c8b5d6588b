furrow_add_library(gateway DEPENDS furrow_history_index furrow_json)
file(GLOB part_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(furrow_gateway PRIVATE ${part_sources})

# Embeds the files of web/ as initializers of WebFile, for page_routes.cpp.
file(GLOB web_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/web/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${web_files})
foreach(web_file IN LISTS web_files)
  cmake_path(GET web_file FILENAME name)
  file(READ ${web_file} content)
  string(APPEND initializers "{\"/${name}\", R\"web(${content})web\"},\n")
endforeach()
file(CONFIGURE OUTPUT web_files.inc CONTENT "@initializers@" @ONLY)
target_include_directories(furrow_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
