"""The record tables of docs/encoding.md and docs/storage.md. A field is `name:type`."""

RECORDS = {
    # Requests.
    "PlaceOrder": "market:u16 side:Side price:u32 quantity:u64 client_order_id:u64 time_in_force:TimeInForce "
    "is_reduce_only:bool good_till_ms:u64",
    "CancelOrder": "client_order_id:u64",
    "ReplaceOrder": "client_order_id:u64 price:u32 quantity:u64",
    "CancelOrderById": "order_id:u64",
    "CancelAll": "",
    "ScheduleCancelAll": "deadline_ms:u64",
    "Deposit": "recipient:bytes32 amount:i64",
    "Withdraw": "amount:i64",
    "Transfer": "recipient:bytes32 amount:i64",
    "AddTradeKey": "trade_key:bytes32",
    "RevokeTradeKey": "trade_key:bytes32",
    "OraclePrice": "market:u16 price:u32",
    "UpdateOraclePrices": "publish_time_ms:u64 prices:OraclePrice[]",
    "CancelAllInMarket": "market:u16",
    "DepositOnce": "recipient:bytes32 amount:i64 deposit_id:u64",
    "FundInsurance": "amount:i64",
    "Sequence": "number:u64 after:u64",
    "SetTradeKeyLossLimit": "loss_limit_ppm:u32",
    "TransferToExistingAccount": "recipient:bytes32 amount:i64",
    "WithdrawTo": "amount:i64 destination:bytes",
    "PlaceTriggerOrder": "market:u16 side:Side kind:TriggerKind trigger_price:u32 client_order_id:u64 quantity:u64? "
    "limit_price:u32? max_slippage_ppm:u32 is_reduce_only:bool",
    "SetLeverageLimit": "market:u16 max_leverage:u16",
    "CancelTriggerOrder": "client_order_id:u64",
    "ExitOrder": "kind:TriggerKind trigger_price:u32 client_order_id:u64 limit_price:u32? max_slippage_ppm:u32",
    "PlaceBracketOrder": "market:u16 side:Side price:u32 quantity:u64 client_order_id:u64 exits:ExitOrder[] "
    "time_in_force:TimeInForce good_till_ms:u64",
    "RequestBody": "signer:bytes32 owner:bytes32? nonce:u64 expiry_ms:u64 actions:Action[]",
    "RequestPrefix": "signer:bytes32 owner:bytes32? nonce:u64 expiry_ms:u64",
    "SignedRequest": "body:RequestBody signature:bytes64",
    # Results.
    "Receipt": "request_id:bytes24? encoded_events:bytes",
    "AccountStamp": "id:u32 sequence:u64",
    "OrderPlaced": "action_index:u16 account:AccountStamp order_id:u64 client_order_id:u64 market:u16 side:Side "
    "price:u32 filled_quantity:u64 resting_quantity:u64",
    "OrderCancelled": "action_index:u16? account:AccountStamp order_id:u64 client_order_id:u64 market:u16 side:Side "
    "price:u32 cancelled_quantity:u64 reason:CancelReason",
    "OrderReplaced": "action_index:u16 account:AccountStamp order_id:u64 client_order_id:u64 market:u16 side:Side "
    "price:u32 filled_quantity:u64 resting_quantity:u64 old_order_id:u64 old_price:u32 old_resting_quantity:u64",
    "FillParty": "account:AccountStamp order_id:u64 client_order_id:u64 remaining_quantity:u64 position:i64 fee:i64 "
    "realized_profit:i64 funding_payment:i64 previous_fill_height:u64",
    "Fill": "trade_id:u64 kind:FillKind market:u16 taker_side:Side price:u32 quantity:u64 maker:FillParty "
    "taker:FillParty",
    "ActionRejected": "action_index:u16 account:AccountStamp? reason:RejectReason",
    "CancelRecorded": "action_index:u16 account:AccountStamp client_order_id:u64 expiry_ms:u64",
    "CancelAllAccepted": "action_index:u16 account:AccountStamp remaining_order_count:u32",
    "CancelAllScheduled": "action_index:u16 account:AccountStamp deadline_ms:u64",
    "Deposited": "action_index:u16 account:AccountStamp amount:i64",
    "Withdrawn": "action_index:u16 account:AccountStamp amount:i64",
    "Transferred": "action_index:u16 account:AccountStamp recipient:AccountStamp amount:i64",
    "TradeKeyChanged": "action_index:u16 account:AccountStamp trade_key:bytes32 is_active:bool",
    "OraclePricesAccepted": "action_index:u16",
    "MarkPriceUpdated": "market:u16 mark_price:u32 is_stale:bool",
    "FundingApplied": "market:u16 rate_ppm:i32 funding_index:i64",
    "AccountLiquidated": "account:AccountStamp equity:i64 maintenance_margin:i64 insurance_payment:i64",
    "CancelAllInMarketAccepted": "action_index:u16 account:AccountStamp market:u16 remaining_order_count:u32",
    "OrderReduced": "account:AccountStamp order_id:u64 client_order_id:u64 market:u16 side:Side price:u32 "
    "cancelled_quantity:u64 resting_quantity:u64",
    "RemainderCancelled": "account:AccountStamp order_id:u64 client_order_id:u64 market:u16 cancelled_quantity:u64 "
    "reason:CancelReason",
    "EntryFeePaid": "account:AccountStamp amount:i64",
    "InsuranceFunded": "action_index:u16 account:AccountStamp amount:i64",
    "MarketStatusChanged": "market:u16 status:MarketStatus oracle_price:u32",
    "SessionAdvanced": "previous_number:u64",
    "TradeKeyLossLimitSet": "account:AccountStamp action_index:u16 loss_limit_ppm:u32",
    "MarketStreamAdvanced": "kind:MarketStreamKind market:u16? event_count:u32 previous_height:u64",
    "WithdrawalRecorded": "withdrawal_id:u64 owner:bytes32 destination:bytes amount:i64 account_id:u32 "
    "account_sequence:u64",
    "DepositRecorded": "deposit_id:u64 owner:bytes32 amount:i64 account_id:u32 account_sequence:u64",
    "TriggerOrderInfo": "trigger_id:u64 client_order_id:u64 market:u16 side:Side kind:TriggerKind trigger_price:u32 "
    "quantity:u64? limit_price:u32? max_slippage_ppm:u32 is_reduce_only:bool entry_client_order_id:u64?",
    "TriggerOrderPlaced": "account:AccountStamp action_index:u16? order:TriggerOrderInfo",
    "TriggerOrderResized": "account:AccountStamp order:TriggerOrderInfo",
    "TriggerOrderCancelled": "account:AccountStamp action_index:u16? order:TriggerOrderInfo reason:CancelReason",
    "TriggerOrderFired": "account:AccountStamp order:TriggerOrderInfo mark_price:u32 rejection:RejectReason?",
    "LeverageLimitSet": "account:AccountStamp action_index:u16 market:u16 max_leverage:u16",
    "DepositApproved": "action_index:u16 deposit_id:u64 approval_count:u8",
    "ResultPages": "bytes:bytes page_end_offsets:u32[]",
    # Blocks and proofs.
    "ExecutionHeader": "height:u64 block_id:bytes32 time_ms:u64 state_hash:bytes32 results_root:bytes32 "
    "result_page_count:u32 invalid_signatures_hash:bytes32 previous_header_hash:bytes32",
    "Demotion": "validator:u16 until_term:u64",
    "VoteData": "height:u64 block_id:bytes32 proposer:u16 demotions:Demotion[] committed_header:ExecutionHeader?",
    "ValidatorSignature": "signer:u16 signature:bytes64",
    "QuorumCertificate": "data:VoteData signatures:ValidatorSignature[]",
    "FinalityProof": "headers:ExecutionHeader[] certificate:QuorumCertificate",
    "PageProof": "page_index:u32 page:bytes path:bytes32[]",
    # A BlockContent is a Version1Block unless its first byte is 0. The second byte is then its version.
    # Versions 4 and 5 have the encoding of version 3.
    "BatchReference": "digest:bytes32 size_bytes:u32 action_count:u32",
    "Version3Block": "marker:u8 rules_version:u32 height:u64 time_ms:u64 proposer:u16 parent_height:u64 "
    "parent_id:bytes32 batches:BatchReference[] successor:u16?",
    "Version2Block": "marker:u8 rules_version:u32 height:u64 time_ms:u64 proposer:u16 parent_height:u64 "
    "parent_id:bytes32 batches:BatchReference[] self_demotion_term_count:u32",
    "Version1BatchReference": "digest:bytes32 size_bytes:u32",
    "Version1Block": "height:u64 time_ms:u64 proposer:u16 parent_height:u64 parent_id:bytes32 "
    "batches:Version1BatchReference[]",
    # A closing block starts with two zero bytes.
    "ClosingBlock": "marker:u8 closing_marker:u8 epoch_end:EpochEnd rules_version:u32 height:u64 time_ms:u64 "
    "proposer:u16 parent_height:u64 parent_id:bytes32 batches:BatchReference[] successor:u16?",
    "UpdateValidator": "index:u16 name:string? public_key:bytes32? operator_key:bytes32? address:string?",
    "ActivateRules": "rules_version:u32 min_signal_count:u16",
    "MarketUpdate": "symbol:string is_halted:bool? delisting_time_ms:u64? initial_margin_ppm:i32? "
    "maintenance_margin_ppm:i32? maker_fee_ppm:i32? taker_fee_ppm:i32? liquidation_fee_ppm:i32? "
    "max_funding_rate_ppm:i32? price_band_ppm:i32? impact_notional_micros:u64? max_open_interest:u64? "
    "oracle_tolerance_ppm:i32?",
    "UpdateExchange": "add_markets:MarketConfig[] update_markets:MarketUpdate[] add_oracle_keys:bytes32[] "
    "remove_oracle_keys:bytes32[] add_bridge_keys:bytes32[] remove_bridge_keys:bytes32[] bridge_threshold:u8? "
    "deposit_id_floor:u64?",
    "Change": "sole_operator:u16? sequence:u64 deadline_ms:u64 operations:ChangeOperation[]",
    "ChangeSignature": "public_key:bytes32 signature:bytes64",
    "EpochEnd": "change:Change signatures:ChangeSignature[] demotions:Demotion[]",
    "EpochProof": "block:BlockContent certificate:QuorumCertificate",
    "BatchContent": "author:u16 previous_digest:bytes32 expiry_ms:u64 requests:bytes",
    "FullBlock": "block:BlockContent batches:BatchContent[]",
    "SignedBlockId": "height:u64 block_id:bytes32 signature:bytes64",
    "Vote": "data:VoteData signature:bytes64",
    "Equivocation": "validator:u16 first:SignedStatement second:SignedStatement",
    # Frames about requests.
    "SubmitFrame": "requests:bytes[] send_pending_results:bool",
    "WatchFrame": "request_ids:bytes24[]",
    "AcceptedFrame": "request_ids:bytes24[]",
    "RefusedFrame": "request_ids:bytes24[] code:ErrorCode retry_after_ms:u32 message:string",
    "PendingFrame": "height:u64 block_id:bytes32 receipts:bytes",
    "RetractedFrame": "block_id:bytes32",
    "CommittedFrame": "finality:FinalityProof pages:PageProof[] request_ids:bytes24[]",
    "ExpiredFrame": "request_ids:bytes24[]",
    "UnknownFrame": "request_ids:bytes24[]",
    "SkippedFrame": "request_ids:bytes24[]",
    # No recorder subscribes to these two, so they only reserve their indexes.
    "StateFrame": "",
    "CandleFrame": "",
    "ConfigureFrame": "finality_interval_ms:u32 book_interval_ms:u32 omit_repeated_signatures:bool",
    "FinalityFrame": "finality:FinalityProof",
    # Frames of streams.
    "AccountStream": "key:bytes32",
    "BookStream": "market:u16",
    "TradeStream": "market:u16?",
    "PriceStream": "market:u16?",
    "SubscribeFrame": "stream:Stream from_height:u64? send_pending_results:bool send_proofs:bool",
    "BookLevel": "price:u32 quantity:u64 order_count:u32",
    "BookInfo": "bids:BookLevel[] asks:BookLevel[]",
    "UnsubscribeFrame": "stream:Stream",
    "SubscribedFrame": "stream:Stream from_height:u64 book:BookInfo?",
    "BookChange": "side:Side price:u32 quantity_change:i64",
    "EventProof": "finality:FinalityProof pages:PageProof[]",
    "StreamFrame": "stream:Stream from_height:u64 height:u64 time_ms:u64 account:u32? events:Event[] "
    "book_changes:BookChange[] proof:EventProof?",
    "StreamFramePrefix": "stream:Stream from_height:u64 height:u64",
    "PendingStreamFrame": "stream:Stream height:u64 block_id:bytes32 events:Event[] book_changes:BookChange[]",
    "UnsubscribedFrame": "stream:Stream from_height:u64? code:ErrorCode? message:string",
    # The genesis parameters of the reference model.
    "MarketConfig": "symbol:string price_decimals:u8 quantity_decimals:u8 initial_price:u32 initial_margin_ppm:i32 "
    "maintenance_margin_ppm:i32 maker_fee_ppm:i32 taker_fee_ppm:i32 liquidation_fee_ppm:i32 max_funding_rate_ppm:i32 "
    "price_band_ppm:i32 impact_notional_micros:u64 max_open_interest:u64 oracle_tolerance_ppm:i32",
    "Bridge": "keys:bytes32[] threshold:u8",
    "ExchangeLimits": "max_accounts:u32 max_orders:u32 max_orders_per_account:u32 max_positions:u32 "
    "max_trade_keys_per_account:u32 max_actions_per_second:u32 max_matches_per_order:u32 "
    "max_bulk_cancels_per_second:u32 max_liquidation_steps_per_second:u32 max_deposit_ids:u32 max_sessions:u32",
    "ResourcePrices": "entry_fee_micros:u64 equity_per_order_micros:u64 min_position_margin_micros:u64 "
    "collateral_per_action_rate_micros:u64 min_notional_micros:u64",
    "ExchangeConfig": "collateral_decimals:u8 markets:MarketConfig[] bridge_key:bytes32 bridge:Bridge? "
    "oracle_keys:bytes32[] max_oracle_age_ms:u32 funding_interval_ms:u32 initial_insurance_fund:i64 "
    "limits:ExchangeLimits resource_prices:ResourcePrices max_stale_seconds:u32 is_initial_price_tradable:bool "
    "allows_deposit_without_id:bool",
    # The chain_id of a genesis with format_version 1 is the digest of these records.
    "Version1GenesisValidator": "name:string public_key:bytes32",
    "Version1MarketConfig": "symbol:string price_decimals:u8 quantity_decimals:u8 initial_price:u32 "
    "initial_margin_ppm:i32 maintenance_margin_ppm:i32 maker_fee_ppm:i32 taker_fee_ppm:i32 liquidation_fee_ppm:i32 "
    "max_funding_rate_ppm:i32",
    "Version1ExchangeLimits": "max_accounts:u32 max_orders:u32 max_orders_per_account:u32 max_positions:u32 "
    "max_trade_keys_per_account:u32 max_actions_per_second:u32 max_matches_per_order:u32 "
    "max_bulk_cancels_per_block:u32 margin_checks_per_block:u32 max_liquidation_steps_per_block:u32",
    "Version1ExchangeConfig": "collateral_decimals:u8 markets:Version1MarketConfig[] bridge_key:bytes32 "
    "oracle_keys:bytes32[] max_oracle_age_ms:u32 funding_interval_ms:u32 initial_insurance_fund:i64 "
    "limits:Version1ExchangeLimits",
    "Version1Genesis": "format_version:u32 chain_name:string validators:Version1GenesisValidator[] "
    "commit_rule:CommitRule block_interval_ms:u32 term_length:u32 max_clock_skew_ms:u32 max_request_lifetime_ms:u32 "
    "max_block_bytes:u32 max_uncommitted_bytes:u32 exchange:Version1ExchangeConfig",
    # Disk records.
    "BatchLocation": "segment:u64 offset:u64 size:u32",
    "BlockRecord": "block:BlockContent batch_locations:BatchLocation[]",
    "CommittedBlockRecord": "stored:BlockRecord header:ExecutionHeader invalid_signature_indexes:u32[]",
    "CommitRecord": "blocks:CommittedBlockRecord[] certificate:QuorumCertificate",
    "CommitReference": "block_offset:u64 block_size:u32 safety_offset:u64 safety_size:u32 "
    "invalid_signature_indexes:u32[]",
    "TimeoutSignature": "signer:u16 highest_qc_height:u64 signature:bytes64",
    "TimeoutCertificate": "term:u64 signatures:TimeoutSignature[]",
    "SafetyRecord": "last_proposed_height:u64 last_voted_height:u64 locked_height:u64 first_signing_term:u64 "
    "highest_qc:QuorumCertificate commit_qc:QuorumCertificate? highest_tc:TimeoutCertificate? "
    "statement:SignedStatement?",
}

# The alternatives' records. A decoded alternative has its record's name under "type".
VARIANTS = {
    "Action": "PlaceOrder CancelOrder ReplaceOrder CancelOrderById CancelAll ScheduleCancelAll Deposit Withdraw "
    "Transfer AddTradeKey RevokeTradeKey UpdateOraclePrices CancelAllInMarket DepositOnce FundInsurance Sequence "
    "SetTradeKeyLossLimit TransferToExistingAccount WithdrawTo PlaceTriggerOrder PlaceBracketOrder CancelTriggerOrder "
    "SetLeverageLimit",
    "Event": "OrderPlaced OrderCancelled OrderReplaced Fill ActionRejected CancelRecorded CancelAllAccepted "
    "CancelAllScheduled Deposited Withdrawn Transferred TradeKeyChanged OraclePricesAccepted MarkPriceUpdated "
    "FundingApplied AccountLiquidated CancelAllInMarketAccepted OrderReduced RemainderCancelled EntryFeePaid "
    "InsuranceFunded MarketStatusChanged SessionAdvanced MarketStreamAdvanced TradeKeyLossLimitSet "
    "WithdrawalRecorded DepositRecorded TriggerOrderPlaced TriggerOrderResized TriggerOrderCancelled TriggerOrderFired "
    "DepositApproved LeverageLimitSet",
    "ClientFrame": "SubmitFrame WatchFrame SubscribeFrame UnsubscribeFrame ConfigureFrame",
    "Stream": "AccountStream BookStream TradeStream PriceStream",
    "ServerFrame": "AcceptedFrame RefusedFrame PendingFrame RetractedFrame CommittedFrame ExpiredFrame UnknownFrame "
    "SubscribedFrame StreamFrame PendingStreamFrame UnsubscribedFrame FinalityFrame StateFrame CandleFrame "
    "SkippedFrame",
    "SignedStatement": "SignedBlockId Vote",
    "ChangeOperation": "UpdateValidator UpdateExchange ActivateRules",
}

ENUMERATIONS = {
    "Side": "buy sell",
    "TimeInForce": "good_till_cancel immediate_or_cancel fill_or_kill post_only",
    "TriggerKind": "stop_loss take_profit",
    "CancelReason": "requested replaced cancel_all expired self_trade reduce_only liquidation insufficient_margin "
    "price_outside_band market_stale match_limit below_min_notional open_interest_limit trade_key_loss_limit "
    "order_limit entry_ended exit_fired market_delisted",
    "MarketStatus": "active stale mark_lagging disputed halted delisted",
    "MarketStreamKind": "trades prices",
    "FillKind": "trade liquidation deleverage",
    "RejectReason": "too_many_actions unknown_account unauthorized rate_limited unknown_market invalid_price "
    "invalid_quantity invalid_time invalid_amount duplicate_client_order_id already_cancelled cancel_all_in_progress "
    "unknown_order post_only_would_cross fill_or_kill_unfilled reduce_only_would_increase insufficient_margin "
    "account_order_limit exchange_order_limit open_interest_limit account_limit trade_key_limit duplicate_trade_key "
    "unknown_trade_key self_transfer too_many_prices position_limit market_stale price_outside_band "
    "duplicate_deposit withdrawals_suspended deposit_below_entry_fee below_min_notional invalid_recipient "
    "unknown_recipient invalid_destination invalid_slippage invalid_exits trigger_price_reached trigger_order_limit "
    "is_trigger_order market_halted market_delisted has_open_orders",
    "ErrorCode": "no_quorum consensus_stalled recovering syncing disk_full overloaded rate_limited malformed too_large "
    "invalid_signature expiry_too_soon expiry_too_late unknown_account not_found history_unavailable slow_reader "
    "too_many_subscriptions clock_skew superseded",
    "CommitRule": "three_chain two_chain",
}


def get_indexes(names: str) -> dict[str, int]:
    """Maps each name of a VARIANTS or ENUMERATIONS entry to its index."""
    return {name: index for index, name in enumerate(names.split())}
