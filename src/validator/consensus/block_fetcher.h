#pragma once

#include "common/deadline.h"
#include "consensus/block_pipeline.h"
#include "consensus/peer_limits.h"
#include "messages/link_table.h"

namespace furrow::consensus {

// Fetches the recent blocks that the followed branch lacks, and serves them to peers. Sync supplies older ones.
class BlockFetcher {
 public:
  BlockFetcher(const ComponentContext& context, const LinkTable& links, BlockPipeline& pipeline)
      : context_{context}, links_{links}, pipeline_{pipeline}, tree_{pipeline.get_tree()} {}

  // With `is_prefetch`, a validator that is far behind requests the blocks above the certified commit.
  void request_block(const BlockTree::BlockKey& key, bool is_prefetch, NextDeadline& deadline);
  void handle_request(PeerIndex peer, const BlockRequest& request, MonotonicTime now);
  void handle_response(const BlockResponse& response);

 private:
  const ComponentContext& context_;
  const LinkTable& links_;
  const BlockPipeline& pipeline_;
  BlockTree& tree_;
  std::mt19937_64 generator_{context_.random_seed};
  // A faulty leader can make an honest validator request one block in each round.
  PeerBuckets answer_buckets_ = make_answer_buckets(context_.chain, 1);
  // The latest last. A round can be shorter than the round trip of a request.
  std::deque<Hash> requested_block_ids_;
  MonotonicTime next_request_time_;
};

}  // namespace furrow::consensus
