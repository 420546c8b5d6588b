#include "gateway/queries/block_requests.h"
#include "gateway/routes.h"
#include "protocol/linked_headers.h"

namespace furrow::gateway {
namespace {

constexpr std::size_t kMaxResultPagesPerResponse = 1'000;

struct RecordParameters {
  Height height;
  ResponseFormat format{};
  bool or_next = false;
  FURROW_RECORD(RecordParameters, height, format, or_next)
};

struct RequestParameters {
  Height height;
  RequestId request_id;
  ResponseFormat format{};
  FURROW_RECORD(RequestParameters, height, request_id, format)
};

struct ResultParameters {
  Height height;
  ResponseFormat format{};
  std::uint32_t cursor = 0;
  std::uint32_t limit = kMaxResultPagesPerResponse;
  bool or_next = false;
  FURROW_RECORD(ResultParameters, height, format, or_next, cursor, limit)
};

struct HeaderParameters {
  Height height;
  std::uint32_t limit = LinkedHeaders::kMaxPageLength;
  FURROW_RECORD(HeaderParameters, height, limit)
};

struct HeaderPage {
  std::vector<Bytes> encoded_headers;
  FURROW_RECORD(HeaderPage, encoded_headers)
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

// Returns `height` if it has a committed block, or else with `or_next` the next height that has one.
RefusalOr<Height> find_block_height(const QuerySource& source, Height height, bool or_next) {
  if (or_next) height = std::max(height, Height{1});
  const RefusalOr<ExecutionHeader> header = read_header(source, height);
  if (!header) return header.error();
  if (header->height == height && height != Height{}) return height;
  if (!or_next) {
    return make_refusal(ErrorCode::not_found,
                        fmt::format("height {} has no block; or_next=true selects the next one", height));
  }
  const Result<ProvenResults> next = source.results->read_results(height);
  if (!next) return report_unavailable(next.error());
  return next->header.height;
}

template <typename T>
QueryResult make_record_response(const Result<T>& record, Height height, ResponseFormat format) {
  if (!record) return report_unavailable(record.error());
  if (format == ResponseFormat::binary) return make_binary_response(*record);
  return make_response_at(height, *record);
}

QueryResult get_block(const QuerySource& source, const HeightField& parameters) {
  const RefusalOr<ExecutionHeader> header = read_header(source, parameters.height);
  if (!header) return header.error();
  const auto block_id = header->height == parameters.height ? std::optional{header->block_id} : std::nullopt;
  return make_response_at(parameters.height, HeightSummary{block_id, header->state_hash, *header});
}

// The page ends early at height 0, and at a block that this node lacks.
QueryResult get_block_headers(const QuerySource& source, const HeaderParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, LinkedHeaders::kMaxPageLength)) return *error;
  RefusalOr<ExecutionHeader> header = read_header(source, parameters.height);
  if (!header) return header.error();
  HeaderPage page;
  for (; header; header = read_header(source, header->height - 1)) {
    page.encoded_headers.push_back(encode(*header));
    if (page.encoded_headers.size() == parameters.limit || header->height == Height{}) break;
  }
  return make_response_at(parameters.height, page);
}

QueryResult get_block_requests(const QuerySource& source, const RecordParameters& parameters) {
  const RefusalOr<Height> height = find_block_height(source, parameters.height, parameters.or_next);
  if (!height) return height.error();
  return make_record_response(source.results->get_history().read_block(*height), *height, parameters.format);
}

QueryResult get_request_body(const QuerySource& source, const RequestParameters& parameters) {
  const RefusalOr<Height> height = find_block_height(source, parameters.height, false);
  if (!height) return height.error();
  Result<FullBlock> block = source.results->get_history().read_block(*height);
  if (!block) return report_unavailable(block.error());
  const auto body = BlockRequests{source.chain.get_id(), *std::move(block)}.find_body(parameters.request_id);
  if (!body)
    return make_refusal(ErrorCode::not_found,
                        fmt::format("block {} has no request {}", *height, parameters.request_id));
  return make_record_response<exchange::RequestBody>(*body, *height, parameters.format);
}

QueryResult get_block_finality(const QuerySource& source, const RecordParameters& parameters) {
  const RefusalOr<Height> height = find_block_height(source, parameters.height, parameters.or_next);
  if (!height) return height.error();
  return make_record_response(source.results->get_history().read_finality(*height), *height, parameters.format);
}

QueryResult get_block_results(const QuerySource& source, const ResultParameters& parameters) {
  if (auto error = check_count("limit", parameters.limit, kMaxResultPagesPerResponse)) return *error;
  const RefusalOr<Height> height = find_block_height(source, parameters.height, parameters.or_next);
  if (!height) return height.error();
  const Result<ProvenResults> block = source.results->read_results(*height);
  if (!block) return report_unavailable(block.error());
  const ResultPages& pages = block->results->pages;
  if (parameters.format == ResponseFormat::binary) return make_binary_response(pages);

  const std::size_t end_index = std::min(pages.get_page_count(), std::size_t{parameters.cursor} + parameters.limit);
  ResultPageList list;
  for (std::size_t index = parameters.cursor; index < end_index; ++index) {
    append_receipts(list.pages.emplace_back(pages.get_page(index)), list.receipts);
  }
  if (end_index < pages.get_page_count()) list.next_cursor = end_index;
  return make_response_at(*height, list);
}

}  // namespace

void add_history_routes(const QueryRouter& router) {
  router.add_history_route("/v1/blocks/{height}", get_block);
  router.add_history_route("/v1/blocks/{height}/headers", get_block_headers);
  router.add_history_route("/v1/blocks/{height}/requests", get_block_requests);
  router.add_history_route("/v1/blocks/{height}/requests/{request_id}", get_request_body);
  router.add_history_route("/v1/blocks/{height}/results", get_block_results);
  router.add_history_route("/v1/blocks/{height}/finality", get_block_finality);
}

}  // namespace furrow::gateway
