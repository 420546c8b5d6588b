#pragma once

#include "exchange_api/queries.h"
#include "protocol/error_code.h"
#include "protocol/proof.h"
#include "protocol/state_proof.h"

// The messages of the client API. A binary WebSocket message holds one encoded ClientFrame or ServerFrame; text
// messages and HTTP bodies hold their JSON form. docs/api.md specifies them. The variants are on the wire: append only.
namespace furrow {

// The WebSocket subprotocol name, which carries the format version.
inline constexpr std::string_view kBinarySubprotocol = "furrow.binary.v1";
inline constexpr std::size_t kMaxClientFrameBytes = kMebibyte;

struct SubmitFrame {
  static constexpr std::string_view kName = "submit";
  std::vector<Bytes> requests;  // Encoded SignedRequest values.
  // Whether to send PendingFrame and RetractedFrame for these requests.
  bool send_pending_results = false;
  FURROW_RECORD(SubmitFrame, requests, send_pending_results)
};

// Asks for the final status of requests without submitting them.
struct WatchFrame {
  static constexpr std::string_view kName = "watch";
  std::vector<RequestId> request_ids;
  FURROW_RECORD(WatchFrame, request_ids)
};

// Every event that names the account of `key`, an owner key. The account need not exist yet.
struct AccountStream {
  static constexpr std::string_view kName = "account";
  PublicKey key;
  FURROW_RECORD(AccountStream, key)
};

// The net change of each price level in each block.
struct BookStream {
  static constexpr std::string_view kName = "book";
  exchange::MarketId market;
  FURROW_RECORD(BookStream, market)
};

// The fills of one market, or of all markets.
struct TradeStream {
  static constexpr std::string_view kName = "trades";
  std::optional<exchange::MarketId> market;
  FURROW_RECORD(TradeStream, market)
};

// The mark price and funding events of one market, or of all markets.
struct PriceStream {
  static constexpr std::string_view kName = "prices";
  std::optional<exchange::MarketId> market;
  FURROW_RECORD(PriceStream, market)
};

// A StateFrame at once, and then one per `interval_ms` of block time, rounded up to a multiple of 250.
struct StateStream {
  static constexpr std::string_view kName = "state";
  exchange::StateQuery query;
  std::uint32_t interval_ms = 0;
  FURROW_RECORD(StateStream, query, interval_ms)
};

// A CandleFrame at once, and then one per 250 ms of block time.
struct CandleStream {
  static constexpr std::string_view kName = "candles";
  exchange::MarketId market;
  std::string interval = "1m";
  FURROW_RECORD(CandleStream, market, interval)
};

// A StreamFrame for every block, with all its events, or else with the proof of all its pages.
struct BlockStream {
  static constexpr std::string_view kName = "blocks";
  FURROW_RECORD(BlockStream)
};

// Every WithdrawalRecorded.
struct WithdrawalStream {
  static constexpr std::string_view kName = "withdrawals";
  FURROW_RECORD(WithdrawalStream)
};

using Stream = std::variant<AccountStream, BookStream, TradeStream, PriceStream, StateStream, CandleStream, BlockStream,
                            WithdrawalStream>;

// Replaces the connection's subscription to the same stream, if it has one.
struct SubscribeFrame {
  static constexpr std::string_view kName = "subscribe";
  Stream stream;
  // The cursor: the first height to report. If absent, the stream starts after the committed height, and a book stream
  // starts with a snapshot.
  std::optional<Height> from_height;
  bool send_pending_results = false;
  // Account streams always carry proofs.
  bool send_proofs = false;
  FURROW_RECORD(SubscribeFrame, stream, from_height, send_pending_results, send_proofs)
};

struct UnsubscribeFrame {
  static constexpr std::string_view kName = "unsubscribe";
  Stream stream;
  FURROW_RECORD(UnsubscribeFrame, stream)
};

// Replaces the connection's settings.
struct ConfigureFrame {
  static constexpr std::string_view kName = "configure";
  // If not 0, a FinalityFrame is sent once per this much block time, and before each frame without a proof that would
  // otherwise move a cursor above the last proven height.
  std::uint32_t finality_interval_ms = 0;
  // Book streams without proofs and pending results get the net changes of this much time in one frame.
  std::uint32_t book_interval_ms = 0;
  // A certificate has no signatures if the last one that was sent with signatures has the same VoteData.
  bool omit_repeated_signatures = false;
  FURROW_RECORD(ConfigureFrame, finality_interval_ms, book_interval_ms, omit_repeated_signatures)
};

using ClientFrame = std::variant<SubmitFrame, WatchFrame, SubscribeFrame, UnsubscribeFrame, ConfigureFrame>;

// Status `pending`: the requests are in this validator's mempool.
struct AcceptedFrame {
  static constexpr std::string_view kName = "accepted";
  std::vector<RequestId> request_ids;
  FURROW_RECORD(AcceptedFrame, request_ids)
};

// Status `refused`: these submissions never left this validator. `request_ids` is empty if the input had no valid id.
struct RefusedFrame {
  static constexpr std::string_view kName = "refused";
  std::vector<RequestId> request_ids;
  ErrorCode code{};
  std::uint32_t retry_after_ms = 0;
  std::string message;
  FURROW_RECORD(RefusedFrame, request_ids, code, retry_after_ms, message)
};

// Status `pending`: speculative results. `receipts` is a concatenation of encoded Receipt values whose sequence numbers
// are cleared.
struct PendingFrame {
  static constexpr std::string_view kName = "pending";
  Height height;
  Hash block_id;
  Bytes receipts;
  FURROW_RECORD(PendingFrame, height, block_id, receipts)
};

// Every pending result of this block is void. Its requests may still commit in another block.
struct RetractedFrame {
  static constexpr std::string_view kName = "retracted";
  Hash block_id;
  FURROW_RECORD(RetractedFrame, block_id)
};

// Status `committed`: the pages of one block that hold the receipts of `request_ids`. Pages hold other receipts too.
struct CommittedFrame {
  static constexpr std::string_view kName = "committed";
  FinalityProof finality;
  std::vector<PageProof> pages;
  std::vector<RequestId> request_ids;
  FURROW_RECORD(CommittedFrame, finality, pages, request_ids)
};

// Status `expired`: the requests never executed and never will.
struct ExpiredFrame {
  static constexpr std::string_view kName = "expired";
  std::vector<RequestId> request_ids;
  FURROW_RECORD(ExpiredFrame, request_ids)
};

// Status `unknown`: this validator cannot tell what became of the requests.
struct UnknownFrame {
  static constexpr std::string_view kName = "unknown";
  std::vector<RequestId> request_ids;
  FURROW_RECORD(UnknownFrame, request_ids)
};

// The subscription has started, and its first StreamFrame will have this `from_height`.
struct SubscribedFrame {
  static constexpr std::string_view kName = "subscribed";
  Stream stream;
  Height from_height;
  // The whole book before `from_height`, for a book stream without a cursor.
  std::optional<exchange::BookInfo> book;
  FURROW_RECORD(SubscribedFrame, stream, from_height, book)
};

struct BookChange {
  exchange::Side side{};
  exchange::Price price;
  exchange::SignedQuantity quantity_change = 0;
  FURROW_RECORD(BookChange, side, price, quantity_change)
};

struct EventProof {
  FinalityProof finality;
  std::vector<PageProof> pages;
  FURROW_RECORD(EventProof, finality, pages)
};

// Status `committed`: all of a stream's content at `from_height` to `height`, which comes from the block at `height`
// unless it is conflated book changes. The next cursor is height + 1. A frame without content only advances the cursor,
// and has no proof.
struct StreamFrame {
  static constexpr std::string_view kName = "stream";
  Stream stream;
  Height from_height;
  Height height;
  UnixTimeMs time_ms = 0;
  std::optional<exchange::AccountId> account;  // Of an account stream, once the account exists.
  std::vector<exchange::Event> events;
  std::vector<BookChange> book_changes;
  std::optional<EventProof> proof;
  FURROW_RECORD(StreamFrame, stream, from_height, height, time_ms, account, events, book_changes, proof)
};

// Status `pending`: a stream's content in an uncommitted block, with sequence numbers cleared. It ends with a
// RetractedFrame for `block_id` or with the StreamFrame for `height`.
struct PendingStreamFrame {
  static constexpr std::string_view kName = "pending_stream";
  Stream stream;
  Height height;
  Hash block_id;
  std::vector<exchange::Event> events;
  std::vector<BookChange> book_changes;
  FURROW_RECORD(PendingStreamFrame, stream, height, block_id, events, book_changes)
};

// The subscription has ended or was refused. `code` is absent if the client asked for that.
struct UnsubscribedFrame {
  static constexpr std::string_view kName = "unsubscribed";
  Stream stream;
  std::optional<Height> from_height;  // The cursor with which to subscribe again.
  std::optional<ErrorCode> code;
  std::string message;
  FURROW_RECORD(UnsubscribedFrame, stream, from_height, code, message)
};

// Proves a recent committed header, whose height and time show how current the connection is.
struct FinalityFrame {
  static constexpr std::string_view kName = "finality";
  FinalityProof finality;
  FURROW_RECORD(FinalityFrame, finality)
};

// One part of the proof of the answer to `query`, against the header that `finality` proves.
struct StateFrame {
  static constexpr std::string_view kName = "state";
  exchange::StateQuery query;
  FinalityProof finality;
  StateProof proof;
  FURROW_RECORD(StateFrame, query, finality, proof)
};

// The fills on one market's book in one interval. `notional` is the sum of price * quantity.
struct Candle {
  UnixTimeMs open_time_ms = 0;
  exchange::Price open;
  exchange::Price high;
  exchange::Price low;
  exchange::Price close;
  exchange::Quantity volume;
  exchange::Amount notional = 0;
  std::uint64_t trade_count = 0;
  FURROW_RECORD(Candle, open_time_ms, open, high, low, close, volume, notional, trade_count)
};

// Unverified: the candles of the previous and of the open interval, if they have trades.
struct CandleFrame {
  static constexpr std::string_view kName = "candles";
  Stream stream;
  Height height;
  UnixTimeMs time_ms = 0;
  bool is_complete = false;  // Otherwise a candle is omitted because the node cannot read all its blocks.
  std::vector<Candle> candles;
  FURROW_RECORD(CandleFrame, stream, height, time_ms, is_complete, candles)
};

// Status `pending`, unproven: a committed block has skipped these requests of sessions, and this validator no longer
// holds them. Another copy or a resend can still execute. It follows that block's CommittedFrame.
struct SkippedFrame {
  static constexpr std::string_view kName = "skipped";
  std::vector<RequestId> request_ids;
  FURROW_RECORD(SkippedFrame, request_ids)
};

using ServerFrame = std::variant<AcceptedFrame, RefusedFrame, PendingFrame, RetractedFrame, CommittedFrame,
                                 ExpiredFrame, UnknownFrame, SubscribedFrame, StreamFrame, PendingStreamFrame,
                                 UnsubscribedFrame, FinalityFrame, StateFrame, CandleFrame, SkippedFrame>;

}  // namespace furrow
