#include "common/directory.h"

#include <gtest/gtest.h>

#include <fstream>

#include "temporary_directory/temporary_directory.h"

namespace furrow {
namespace {

TEST(DirectoryTest, CreatesMissingComponentsAndAcceptsExistingOnes) {
  const TemporaryDirectory root;
  EXPECT_FALSE(create_durable_directory(root.get_path() / "a/b/"));
  EXPECT_TRUE(std::filesystem::is_directory(root.get_path() / "a/b"));
  EXPECT_FALSE(create_durable_directory(root.get_path() / "a"));
  EXPECT_FALSE(create_durable_directory({}));
}

TEST(DirectoryTest, ReturnsTheCauseOfAFailure) {
  const TemporaryDirectory root;
  std::ofstream{root.get_path() / "file"}.close();
  EXPECT_EQ(create_durable_directory(root.get_path() / "file/a"), std::errc::not_a_directory);
  EXPECT_EQ(sync_directory(root.get_path() / "missing"), std::errc::no_such_file_or_directory);
}

}  // namespace
}  // namespace furrow
