#include "gateway/routes.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxResultPagesPerResponse = 1'000;

BOOST_DEFINE_ENUM_CLASS(ResponseFormat, json, binary)

struct RecordParameters {
  Height height;
  ResponseFormat format{};
  FURROW_RECORD(RecordParameters, height, format)
};

struct ResultParameters {
  Height height;
  ResponseFormat format{};
  std::uint32_t cursor = 0;
  std::uint32_t limit = kMaxResultPagesPerResponse;
  FURROW_RECORD(ResultParameters, height, format, cursor, limit)
};

struct HeightSummary {
  std::optional<Hash> block_id;
  Hash state_hash;
  ExecutionHeader header;  // Of the last block at or below the height.
  FURROW_RECORD(HeightSummary, block_id, state_hash, header)
};

struct ResultPageList {
  std::vector<ByteView> pages;
  std::vector<DecodedReceipt> receipts;
  std::optional<std::uint64_t> next_cursor;
  BOOST_DESCRIBE_CLASS(ResultPageList, (), (pages, receipts, next_cursor), (), ())
};

RefusalOr<ExecutionHeader> read_header(const QuerySource& source, Height height) {
  if (height == source.get_height()) return source.state->get_header();
  if (height > source.get_height()) {
    return make_refusal(ErrorCode::not_found,
                        fmt::format("height {} is above the committed height {}", height, source.get_height()));
  }
  const Result<ExecutionHeader> header = source.results->get_history().read_header(height);
  if (!header) return make_refusal(ErrorCode::history_unavailable, header.error().message);
  return *header;
}

// Returns an error response unless `height` has a committed block.
std::optional<HttpResponse> check_block_exists(const QuerySource& source, Height height) {
  const RefusalOr<ExecutionHeader> header = read_header(source, height);
  if (!header) return make_frame_response(header.error());
  if (header->height == height && height != Height{}) return std::nullopt;
  return make_error_response(ErrorCode::not_found, fmt::format("height {} has no block", height));
}

template <typename T>
HttpResponse make_binary_response(const T& record) {
  BinaryMessageWriter writer;
  writer.write_value(record);
  return {.content_type = "application/octet-stream", .body = writer.take_message()};
}

template <typename T>
HttpResponse make_record_response(const Result<T>& record, const RecordParameters& parameters) {
  if (!record) return report_unavailable(record.error());
  if (parameters.format == ResponseFormat::binary) return make_binary_response(*record);
  return make_response_at(parameters.height, *record);
}

HttpResponse get_block(const QuerySource& source, const HeightField& parameters) {
  const RefusalOr<ExecutionHeader> header = read_header(source, parameters.height);
  if (!header) return make_frame_response(header.error());
  const auto block_id = header->height == parameters.height ? std::optional{header->block_id} : std::nullopt;
  return make_response_at(parameters.height, HeightSummary{block_id, header->state_hash, *header});
}

HttpResponse get_block_requests(const QuerySource& source, const RecordParameters& parameters) {
  if (auto error = check_block_exists(source, parameters.height)) return *error;
  return make_record_response(source.results->get_history().read_block(parameters.height), parameters);
}

HttpResponse get_block_finality(const QuerySource& source, const RecordParameters& parameters) {
  if (auto error = check_block_exists(source, parameters.height)) return *error;
  return make_record_response(source.results->get_history().read_finality(parameters.height), parameters);
}

HttpResponse get_block_results(const QuerySource& source, const ResultParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxResultPagesPerResponse)) return *error;
  if (auto error = check_block_exists(source, parameters.height)) return *error;
  const Result<ProvenResults> block = source.results->read_results(parameters.height);
  if (!block) return report_unavailable(block.error());
  const ResultPages& pages = block->results->pages;
  if (parameters.format == ResponseFormat::binary) return make_binary_response(pages);

  const std::size_t end_index = std::min(pages.get_page_count(), std::size_t{parameters.cursor} + parameters.limit);
  ResultPageList list;
  for (std::size_t index = parameters.cursor; index < end_index; ++index) {
    append_receipts(list.pages.emplace_back(pages.get_page(index)), list.receipts);
  }
  if (end_index < pages.get_page_count()) list.next_cursor = end_index;
  return make_response_at(parameters.height, list);
}

}  // namespace

void add_history_routes(Router& router, Environment& environment) {
  const QueryRoutes routes{router, environment, QueryKind::history};
  routes.add_route("/v1/blocks/{height}", get_block);
  routes.add_route("/v1/blocks/{height}/requests", get_block_requests);
  routes.add_route("/v1/blocks/{height}/results", get_block_results);
  routes.add_route("/v1/blocks/{height}/finality", get_block_finality);
}

}  // namespace furrow::gateway
