furrow_add_test(exchange DEPENDS furrow_exchange furrow_execution furrow_migration furrow_proving_exchange furrow_test_keys)
file(GLOB support_sources CONFIGURE_DEPENDS *.cpp)
list(FILTER support_sources EXCLUDE REGEX "(_test|_fuzzer)\\.cpp$")
target_sources(exchange_test PRIVATE ${support_sources})

# The tests run again under the released rules version 5, except those whose results cannot depend on the default.
if(NOT FURROW_SANITIZERS)
  gtest_discover_tests(exchange_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 TEST_PREFIX "Version5."
                       TEST_FILTER "-*UnderVersions5And6:RandomProofTest.*"
                       PROPERTIES TIMEOUT 600 ENVIRONMENT FURROW_TEST_RULES_VERSION=5)
endif()
