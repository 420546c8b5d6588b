#include "storage/posix_file_system.h"

#include <gmock/gmock.h>

#include <random>

#include "temporary_directory/temporary_directory.h"

namespace furrow::storage {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

class PosixFileSystemTest : public ::testing::Test {
 protected:
  static Bytes read_whole_file(const File& file) {
    Bytes content(*file.get_size());
    EXPECT_TRUE(file.read_at(0, content));
    return content;
  }

  TemporaryDirectory directory;
  std::filesystem::path root = directory.get_path();
  std::shared_ptr<FileSystem> file_system = *open_posix_file_system(root / "nested" / "data");
};

TEST_F(PosixFileSystemTest, AppendsOfAnySizeAndCountAreReadBack) {
  const auto file = *file_system->create_file("a");
  std::mt19937 generator{1};
  Bytes expected;
  for (const auto& [buffer_count, max_size] :
       {std::pair{3000U, 9U}, {1U, 100U}, {5U, 900'000U}, {40U, 9000U}, {2U, 5U}}) {
    std::vector<Bytes> buffers(buffer_count);
    for (Bytes& buffer : buffers) {
      buffer.resize(generator() % max_size);
      std::ranges::generate(buffer, std::ref(generator));
      expected.insert(expected.end(), buffer.begin(), buffer.end());
    }
    ASSERT_TRUE(file->append(std::vector<ByteView>{buffers.begin(), buffers.end()}));
    ASSERT_EQ(read_whole_file(*file), expected);
    ASSERT_TRUE(buffer_count == 1 || file->sync_data());
  }
  EXPECT_EQ(read_whole_file(**file_system->open_file("a")), expected);
  ASSERT_TRUE(file->truncate(1));
  Bytes two_bytes(2);
  EXPECT_THAT(file->read_at(0, two_bytes).error().message, HasSubstr("ends before"));
}

TEST_F(PosixFileSystemTest, ReplacedFileStaysReadable) {
  const auto old_file = *file_system->create_file("a");
  const Bytes content{1, 2, 3};
  ASSERT_TRUE(old_file->append(std::array{ByteView{content}}));
  ASSERT_TRUE(file_system->create_file("b"));
  ASSERT_TRUE(file_system->rename_file("b", "a"));
  EXPECT_THAT(*file_system->list_files(), ElementsAre("a"));
  EXPECT_EQ(read_whole_file(*old_file), content);
  ASSERT_TRUE(file_system->remove_file("a"));
  EXPECT_THAT(file_system->open_file("a").error().message, HasSubstr("No such file"));
}

TEST_F(PosixFileSystemTest, LockIsExclusiveUntilItsHolderIsDestroyed) {
  const auto second = *open_posix_file_system(root / "nested" / "data", AccessMode::read_only);
  ASSERT_TRUE(file_system->lock_directory());
  EXPECT_THAT(second->lock_directory().error().message, HasSubstr("locked by another process"));
  file_system.reset();
  EXPECT_TRUE(second->lock_directory());
}

}  // namespace
}  // namespace furrow::storage
