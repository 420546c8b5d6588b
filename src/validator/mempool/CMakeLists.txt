furrow_add_library(mempool DEPENDS furrow_messages)
file(GLOB role_sources CONFIGURE_DEPENDS */*.cpp)
target_sources(furrow_mempool PRIVATE ${role_sources})
