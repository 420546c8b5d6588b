#include "node/node_config.h"

#include <gmock/gmock.h>

#include <fstream>
#include <regex>

#include "temporary_directory/temporary_directory.h"

namespace furrow::node {
namespace {

using testing::HasSubstr;

class NodeConfigTest : public testing::Test {
 protected:
  Result<NodeConfig> read_text(const std::string& text) {
    std::ofstream{path_} << text;
    return read_node_config(path_);
  }

  std::string get_error_message(const std::string& text) {
    const auto config = read_text(text);
    return config ? "no error" : config.error().message;
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "node.toml";
};

TEST_F(NodeConfigTest, ResolvesRelativePathsAgainstTheFile) {
  const NodeConfig config = *read_text("data_directory = \"/var/lib/furrow\"");
  EXPECT_EQ(config.data_directory, "/var/lib/furrow");
  EXPECT_EQ(config.key_file, directory_.get_path() / "validator.key");
}

TEST_F(NodeConfigTest, EveryCommentedDefaultIsValidWhenUncommented) {
  const std::string commented = format_node_config({});
  const std::string uncommented = std::regex_replace(commented, std::regex{"\n# ([a-z_]+ = )"}, "\n$1");
  ASSERT_THAT(uncommented, HasSubstr("\nretention_age_s = 0\n"));
  const auto config = read_text(uncommented);
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(format_node_config(*config), format_node_config(*read_text(commented)));
}

TEST_F(NodeConfigTest, OverridesOfEveryTypeSurviveARoundTrip) {
  const PublicKey follower_key{{1, 2, 3}};
  NodeConfig written;
  for (const std::string& assignment :
       std::vector<std::string>{"log_level=debug", R"(data_directory=/a "b"\c)", "gateway.listen_address=[::1]:80",
                                "storage.retention_bytes=5_000_000_000", "signatures.use_vector_kernel=false",
                                fmt::format("network.follower_keys=['{}']", follower_key)}) {
    ASSERT_TRUE(apply_setting(written, assignment)) << assignment;
  }
  const NodeConfig config = *read_text(format_node_config(written));
  EXPECT_EQ(config.log_level, LogLevel::debug);
  EXPECT_EQ(config.data_directory, R"(/a "b"\c)");
  EXPECT_EQ(config.api_address, (network::Address{"::1", 80}));
  EXPECT_EQ(config.components.storage.retention_bytes, 5'000'000'000U);
  EXPECT_FALSE(config.verifier.use_vector_kernel);
  EXPECT_EQ(config.network.follower_keys, std::vector{follower_key});
}

TEST_F(NodeConfigTest, ErrorsNameTheFileLineKeyAndValue) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\n[storage]\nretention = 1", "line 3: unknown key storage.retention"},
      {"[storge]\nretention_bytes = 1", "line 1: unknown key storge"},
      {"[sync]\nlog_level = \"info\"", "line 2: unknown key sync.log_level; log_level exists"},
      {"[storage]\nsegment_bytes = 0", "line 2: storage.segment_bytes is 0; expected an integer from 1 to"},
      {"[storage]\nsegment_bytes = \"64M\"", "line 2: storage.segment_bytes is \"64M\"; expected an integer"},
      {"gateway.max_account_requests_per_second = 4294967296", "line 1: gateway.max_account_requests_per_second is"},
      {"log_level = \"loud\"", R"(line 1: log_level is "loud"; expected "debug")"},
      {"key_file = 7", "line 1: key_file is 7; expected a path"},
      {"network.listen_address = 7400", "line 1: network.listen_address is 7400; expected \"host:port\""},
      {"network.follower_keys = [\"ab\"]", "line 1: network.follower_keys is [ \"ab\" ]; expected an array"},
      {"signatures.use_vector_kernel = 1", "line 1: signatures.use_vector_kernel is 1; expected true or false"},
      {"\nlog_level = info", "line 2: "},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(get_error_message(text), testing::StartsWith(path_.string() + ": " + expected));
  }
}

TEST_F(NodeConfigTest, NoKeyOfAReleaseIsUnknown) {
  std::ifstream keys{FURROW_RELEASED_KEYS_FILE};
  ASSERT_TRUE(keys.is_open());
  for (std::string key; keys >> key;) {
    EXPECT_THAT(get_error_message(fmt::format("{} = 1", key)), testing::Not(HasSubstr("unknown key")));
  }
}

TEST_F(NodeConfigTest, RejectsAMalformedOverride) {
  NodeConfig config;
  EXPECT_EQ(apply_setting(config, "log_level").error().message, "\"log_level\" is not key=value");
  EXPECT_EQ(apply_setting(config, "colour=red").error().message, "unknown key colour");
}

}  // namespace
}  // namespace furrow::node
