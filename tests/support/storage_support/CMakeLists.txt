furrow_add_library(storage_support DEPENDS
  furrow_component_support
  furrow_execution_harness
  furrow_simulated_disk
  furrow_validator
)
