#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <boost/algorithm/string/replace.hpp>
#include <fstream>

#include "config/genesis_file.h"
#include "config/key_file.h"
#include "config/peers_file.h"
#include "config/text_file.h"
#include "crypto/ed25519.h"
#include "temporary_directory/temporary_directory.h"

static bool is_noreplace_supported = true;

// Replaces the C library's function in this program.
extern "C" int renameat2(int old_directory, const char* old_path, int new_directory, const char* new_path,
                         unsigned flags) noexcept {
  errno = EINVAL;
  if (flags != 0 && !is_noreplace_supported) return -1;
  return static_cast<int>(syscall(SYS_renameat2, old_directory, old_path, new_directory, new_path, flags));
}

namespace furrow::config {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

template <typename T>
std::string get_error_message(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

void replace_in_file(const fs::path& path, const std::string& old_text, const std::string& new_text) {
  const std::string text = boost::replace_first_copy(*read_text_file(path), old_text, new_text);
  std::ofstream{path} << text;
}

PublicKey make_public_key(std::uint8_t seed) {
  return crypto::Ed25519Signer{crypto::PrivateKey{{seed}}}.get_public_key();
}

class ConfigFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    for (std::uint8_t index = 0; index < 4; ++index) {
      peers_.validators.push_back({fmt::format("operator-{}", index), make_public_key(index), "127.0.0.1:1"});
    }
  }

  Result<Chain> write_chain() { return write_chain_files(directory_.get_path(), genesis_, peers_); }

  TemporaryDirectory directory_;
  fs::path key_file_ = directory_.get_path() / "keys" / "test.key";
  fs::path genesis_file_ = directory_.get_path() / "genesis.json";
  Genesis genesis_{.exchange = exchange::make_default_config(2, make_public_key(9), {})};
  PeersFile peers_;
};

TEST_F(ConfigFilesTest, CreatesButNeverReplacesAFileWithOrWithoutRenameNoreplace) {
  for (const bool is_supported : {false, true}) {
    is_noreplace_supported = is_supported;
    const fs::path path = directory_.get_path() / fmt::to_string(is_supported) / "file";
    ASSERT_TRUE(write_text_file(path, "first", WriteMode::create));
    EXPECT_THAT(get_error_message(write_text_file(path, "second", WriteMode::create)), HasSubstr("File exists"));
    EXPECT_EQ(*read_text_file(path), "first");
    EXPECT_EQ(std::distance(fs::directory_iterator{path.parent_path()}, {}), 1);
  }
}

TEST_F(ConfigFilesTest, KeyThatCannotSignIsRefusedByName) {
  genesis_.exchange.oracle_keys = {PublicKey{{2}}};
  EXPECT_THAT(write_chain().error().message, testing::HasSubstr("of an oracle is not a valid Ed25519 key"));
  peers_.validators[2].public_key = {};
  EXPECT_THAT(write_chain().error().message, testing::HasSubstr("of validator \"operator-2\" is not a valid"));
}

TEST_F(ConfigFilesTest, KeyFileIsPrivateAndNeverOverwritten) {
  const crypto::PrivateKey private_key = *create_key_file(key_file_);
  EXPECT_EQ(fs::status(key_file_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_THAT(get_error_message(create_key_file(key_file_)), HasSubstr("File exists"));
  EXPECT_EQ(*read_or_create_key_file(key_file_), private_key);
  EXPECT_EQ(std::distance(fs::directory_iterator{key_file_.parent_path()}, {}), 1);
}

TEST_F(ConfigFilesTest, RefusesAKeyFileThatOthersCanRead) {
  ASSERT_TRUE(create_key_file(key_file_));
  fs::permissions(key_file_, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT(get_error_message(read_key_file(key_file_)), HasSubstr("has mode 0640"));
}

TEST_F(ConfigFilesTest, ReportsADamagedKeyWithoutPrintingIt) {
  const std::string key_text = encode_hex(create_key_file(key_file_)->bytes);
  replace_in_file(key_file_, key_text, key_text + "0");
  EXPECT_EQ(get_error_message(read_key_file(key_file_)),
            key_file_.string() + ": private_key: expected 64 hexadecimal digits");
  replace_in_file(key_file_, key_text + "0", std::string(64, '0'));
  EXPECT_THAT(get_error_message(read_key_file(key_file_)), HasSubstr("public_key does not belong to private_key"));
}

TEST_F(ConfigFilesTest, GenesisSurvivesARoundTripAndAByteOrderMark) {
  const Chain chain = *write_chain();
  replace_in_file(genesis_file_, "{", "\xEF\xBB\xBF{\r\n");
  EXPECT_TRUE(read_genesis_file(genesis_file_)->get_genesis() == chain.get_genesis());
}

TEST_F(ConfigFilesTest, DetectsAnEditedGenesis) {
  ASSERT_TRUE(write_chain());
  replace_in_file(genesis_file_, "operator-1", "operator-7");
  EXPECT_THAT(get_error_message(read_genesis_file(genesis_file_)), HasSubstr("but the content hashes to"));
  replace_in_file(genesis_file_, "term_length", "term_size");
  EXPECT_THAT(get_error_message(read_genesis_file(genesis_file_)), HasSubstr("unknown field \"term_size\""));
  replace_in_file(genesis_file_, "\"chain_id\"", "\"id\"");
  EXPECT_THAT(get_error_message(read_genesis_file(genesis_file_)), HasSubstr("with the field \"chain_id\""));
  replace_in_file(genesis_file_, "\"format_version\"", "format_version");
  EXPECT_THAT(get_error_message(read_genesis_file(genesis_file_)), HasSubstr("invalid JSON at line 3"));
}

TEST_F(ConfigFilesTest, NeverReplacesTheGenesisOfAnotherChain) {
  const Hash chain_id = write_chain()->get_id();
  EXPECT_TRUE(write_chain());
  genesis_.block_interval_ms = 100;
  EXPECT_THAT(get_error_message(write_chain()), HasSubstr("describes another chain"));
  EXPECT_EQ(read_genesis_file(genesis_file_)->get_id(), chain_id);
}

TEST_F(ConfigFilesTest, RefusesARepeatedNameOrKey) {
  peers_.validators[3].public_key = peers_.validators[0].public_key;
  EXPECT_THAT(get_error_message(write_chain()), HasSubstr("more than once"));
  peers_.validators[3].name = "operator-0";
  EXPECT_THAT(get_error_message(write_chain()), HasSubstr("two validators have the name \"operator-0\""));
  EXPECT_FALSE(fs::exists(genesis_file_));
}

TEST_F(ConfigFilesTest, NamesAFileThatCannotBeRead) {
  EXPECT_EQ(get_error_message(read_text_file(genesis_file_)),
            "cannot read " + genesis_file_.string() + ": No such file or directory");
  EXPECT_THAT(get_error_message(read_text_file(directory_.get_path())), HasSubstr("Is a directory"));
  std::ofstream{genesis_file_} << '{';
  fs::resize_file(genesis_file_, kMaxTextFileBytes + 1);
  EXPECT_THAT(get_error_message(read_text_file(genesis_file_)), HasSubstr("exceeds 16777216 bytes"));
}

}  // namespace
}  // namespace furrow::config
