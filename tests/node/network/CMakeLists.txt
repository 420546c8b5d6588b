furrow_add_test(network DEPENDS furrow_network)
target_sources(network_test PRIVATE test_peers.cpp)
