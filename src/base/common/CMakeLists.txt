furrow_add_library(common DEPENDS Boost::headers Threads::Threads)
target_include_directories(furrow_common SYSTEM PUBLIC $<TARGET_PROPERTY:fmt::fmt,INTERFACE_INCLUDE_DIRECTORIES>)
target_compile_definitions(furrow_common PRIVATE SPDLOG_FMT_EXTERNAL)
