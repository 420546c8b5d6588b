# The simulator has one thread, and its 100-validator runs reserve more address space than ThreadSanitizer allows.
if(FURROW_SANITIZERS STREQUAL thread)
  return()
endif()

furrow_add_library(sim DEPENDS furrow_liar furrow_validator furrow_consensus furrow_execution furrow_network)
# The sanitizers need their own operator new.
if(NOT FURROW_SANITIZERS)
  set_source_files_properties(heap_account.cpp PROPERTIES COMPILE_DEFINITIONS FURROW_COUNT_ALLOCATIONS)
endif()
furrow_add_test(sim DEPENDS furrow_sim)

add_executable(furrow-sim main.cpp)
target_link_libraries(furrow-sim PRIVATE furrow_sim)
add_test(NAME sim.random_seeds COMMAND furrow-sim --first-seed 1 --seed-count 150 --jobs 8)
