furrow_add_test(schema DEPENDS furrow_exchange furrow_protocol)
target_compile_definitions(schema_test PRIVATE FURROW_SCHEMA_FILE="${PROJECT_SOURCE_DIR}/docs/schema.json")
