furrow_add_library(gateway_fixture DEPENDS furrow_gateway)
furrow_add_test(gateway DEPENDS furrow_gateway_fixture)
target_compile_definitions(gateway_test PRIVATE FURROW_DOCS_DIRECTORY="${PROJECT_SOURCE_DIR}/docs")
