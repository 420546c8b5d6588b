furrow_add_test(exchange DEPENDS furrow_exchange furrow_execution furrow_migration furrow_proving_exchange furrow_test_keys)
file(GLOB support_sources CONFIGURE_DEPENDS *.cpp)
list(FILTER support_sources EXCLUDE REGEX "(_test|_fuzzer)\\.cpp$")
target_sources(exchange_test PRIVATE ${support_sources})
