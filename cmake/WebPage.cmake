# Builds web/ into <build>/web, and writes its files to `output_file` as initializers of WebFile, for page_routes.cpp.
# It runs during the configuration, because clang-tidy needs the result and builds nothing. All tools are Debian's.
function(furrow_embed_web_page output_file)
  find_program(ESBUILD esbuild REQUIRED)
  find_file(TWEETNACL_FILE tweetnacl/nacl-fast.js PATHS /usr/share/nodejs REQUIRED)
  find_file(CRYPTOJS_FILE cryptojs/rollups/sha256.js PATHS /usr/share/javascript REQUIRED)
  set(source_directory ${PROJECT_SOURCE_DIR}/web)
  set(page_directory ${PROJECT_BINARY_DIR}/web)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${source_directory}/* ${PROJECT_SOURCE_DIR}/clients/typescript/src/*)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${sources})

  # Debian's CryptoJS is a script, not a module.
  set(cryptojs_module ${CMAKE_CURRENT_BINARY_DIR}/crypto-js.js)
  file(READ ${CRYPTOJS_FILE} cryptojs_script)
  file(WRITE ${cryptojs_module} "${cryptojs_script}\nexport default CryptoJS;\n")

  file(REMOVE_RECURSE ${page_directory})
  file(GLOB static_files ${source_directory}/*.html ${source_directory}/*.css ${source_directory}/*.svg)
  file(COPY ${static_files} DESTINATION ${page_directory})
  # A page that is opened from a disk cannot load modules, so each script is one function.
  execute_process(
    COMMAND ${ESBUILD} node=node/main.ts trade=trade/main.ts --bundle --minify --format=iife --target=es2022
            --conditions=furrow-debian --alias:tweetnacl=${TWEETNACL_FILE} --alias:crypto-js=${cryptojs_module}
            --external:crypto --tsconfig=tsconfig.json --log-level=warning --outdir=${page_directory}
    WORKING_DIRECTORY ${source_directory} COMMAND_ERROR_IS_FATAL ANY)

  file(GLOB page_files ${page_directory}/*)
  foreach(page_file IN LISTS page_files)
    cmake_path(GET page_file FILENAME name)
    file(READ ${page_file} content)
    string(APPEND initializers "{\"/${name}\", R\"web(${content})web\"sv},\n")
  endforeach()
  file(CONFIGURE OUTPUT ${output_file} CONTENT "@initializers@" @ONLY)
endfunction()
