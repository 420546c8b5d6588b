furrow_add_library(client_fixture DEPENDS furrow_client)
furrow_add_test(client DEPENDS furrow_client_fixture)

add_executable(furrow-client-driver main.cpp)
target_link_libraries(furrow-client-driver PRIVATE furrow_load)
