furrow_add_library(common DEPENDS Boost::headers fmt::fmt-header-only Threads::Threads)
target_compile_definitions(furrow_common PRIVATE SPDLOG_FMT_EXTERNAL)
