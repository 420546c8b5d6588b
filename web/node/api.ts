/** The members of the JSON responses and frames that this page reads (docs/openapi.yaml). */

import type { Integer } from "../common/format.js";

export type Side = "buy" | "sell";

export interface MarketConfig {
  symbol: string;
  price_decimals: number;
  quantity_decimals: number;
}

export interface MarketState extends MarketConfig {
  market: number;
  status: string;
  mark_price: number;
  oracle_price: number;
  predicted_funding_rate_ppm: number;
  delisting_time_ms: Integer;
}

export interface Genesis {
  chain_id: string;
  chain_name: string;
  block_interval_ms: number;
  exchange: { markets: MarketConfig[] };
}

export interface Status {
  chain_id: string;
  validator: number;
  leader: number | null;
  is_follower: boolean;
  time_ms: number;
  committed_height: number;
  committed_time_ms: number;
  last_commit_age_ms: number | null;
  clock_skew_ms: number;
  accepting_orders: boolean;
  refusal: string | null;
  recovering: boolean;
  syncing: boolean;
  sync_progress: string;
  sync_target_height: number;
  connected_peer_count: number;
  totals: { resting_order_count: Integer; last_trade_id: Integer };
}

export interface Block {
  height: number;
  block_id: string;
  stage: string;
  proposer: number;
  payload_bytes: number;
  has_shadow_state: boolean;
  commit_latency_us: number | null;
  time_ms: number;
}

export interface Validator {
  name: string;
  is_link_up: boolean | null;
  round_trip_us: number;
  link_state_age_ms: number | null;
  is_demoted: boolean;
  last_committed_proposal: number;
  version: string | null;
  signed_certificate_count: number;
  committed_block_count: number;
  demotion_count: number;
  has_equivocated: boolean;
}

export interface ViewChange {
  time_ms: number;
  first_height: number;
  last_height: number;
  leader: number | null;
  next_leader: number;
  duration_ms: number;
}

export interface Latency {
  sample_count: number;
  p50_us: number;
  p99_us: number;
  oldest_pending_age_ms: number | null;
}

export interface Pipeline {
  status: Status;
  blocks: Block[];
  validators: Validator[];
  request_latency: Latency;
  rates: { window_ms: number; block_count: number; order_count: number };
  view_changes: ViewChange[];
  discarded_blocks: Block[];
}

export interface Fill {
  trade_id: Integer;
  kind: string;
  taker_side: Side;
  price: number;
  quantity: Integer;
}

export interface FillBlock {
  height: number;
  time_ms?: number;
  events: Fill[];
}

export interface TradePage {
  height: number;
  blocks: FillBlock[];
  next_cursor: number | null;
}

export type Book = Record<"bids" | "asks", { price: number; quantity: Integer }[]>;

export interface BookChange {
  side: Side;
  price: number;
  quantity_change: Integer;
}

interface StreamContent extends FillBlock {
  stream: { type: string };
  book_changes: BookChange[];
}

export type StreamFrame = StreamContent & {
  type: "stream";
  from_height: number;
  time_ms: number;
};
export type PendingFrame = StreamContent & {
  type: "pending_stream";
  block_id: string;
};
export type Frame =
  | StreamFrame
  | PendingFrame
  | { type: "subscribed"; from_height: number; book: Book | null }
  | { type: "retracted"; block_id: string }
  | { type: "unsubscribed" };
