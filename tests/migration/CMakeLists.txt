furrow_add_test(migration DEPENDS furrow_execution_harness furrow_config furrow_temporary_directory)
target_sources(migration_test PRIVATE crash_history.cpp random_history.cpp)

# A change to the frozen rules could make a stored chain unreadable. See docs/upgrading.md.
add_test(NAME FrozenRulesAreUnchanged COMMAND sha256sum --check --quiet frozen.sha256
  WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/src/migration)
