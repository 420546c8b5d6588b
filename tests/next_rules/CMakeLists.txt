add_executable(furrow-next ${PROJECT_SOURCE_DIR}/src/cli/main.cpp max_rules_version.cpp)
target_link_libraries(furrow-next PRIVATE furrow_cli)
target_compile_definitions(furrow-next PRIVATE FURROW_VERSION="${PROJECT_VERSION}")
