openapi: 3.1.0
info:
  title: Furrow client API
  version: '1'
  description: >-
    The HTTP endpoints of a validator. api.md explains them and the WebSocket at /v1/ws, whose JSON messages are the
    schemas ClientFrame and ServerFrame. encoding.md specifies signatures, proofs and the defaults of missing fields.
paths:
  /v1/requests:
    post:
      operationId: submitRequest
      summary: Submit a signed request
      parameters:
        - {name: wait, in: query, schema: {type: boolean, default: false}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/Request'}}}
      responses:
        '200':
          description: The request is committed or expired, or its status is unknown
          content:
            application/json: {schema: {$ref: '#/components/schemas/RequestOutcome'}}
        '202':
          description: The request is pending
          content:
            application/json: {schema: {$ref: '#/components/schemas/AcceptedFrame'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/requests/{request_id}:
    get:
      operationId: getRequest
      summary: A request's status, with its proof once committed
      parameters:
        - {name: request_id, in: path, required: true, schema: {$ref: '#/components/schemas/bytes24'}}
        - {name: wait, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: The request is committed or expired, or its status is unknown
          content:
            application/json: {schema: {$ref: '#/components/schemas/RequestOutcome'}}
        '202':
          description: The request is pending
          content:
            application/json: {schema: {$ref: '#/components/schemas/AcceptedFrame'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/markets:
    get:
      operationId: listMarkets
      summary: Each market's parameters and mark price
      parameters:
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/MarketList'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/markets/{market}:
    get:
      operationId: getMarket
      summary: One market's parameters and prices
      parameters:
        - {name: market, in: path, required: true, schema: {$ref: '#/components/schemas/u16'}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/MarketAtHeight'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/markets/{market}/book:
    get:
      operationId: getBook
      summary: The best price levels of a market
      parameters:
        - {name: market, in: path, required: true, schema: {$ref: '#/components/schemas/u16'}}
        - {name: depth, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Book'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/markets/{market}/trades:
    get:
      operationId: listTrades
      summary: A page of a market's fills, the latest block first
      parameters:
        - {name: market, in: path, required: true, schema: {$ref: '#/components/schemas/u16'}}
        - {name: cursor, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: proofs, in: query, schema: {type: boolean, default: false}}
        - {name: events, in: query, schema: {type: boolean, default: true}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/EventPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/markets/{market}/mark-prices:
    get:
      operationId: listMarkPrices
      summary: A page of a market's mark prices, the latest block first
      parameters:
        - {name: market, in: path, required: true, schema: {$ref: '#/components/schemas/u16'}}
        - {name: cursor, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: proofs, in: query, schema: {type: boolean, default: false}}
        - {name: events, in: query, schema: {type: boolean, default: true}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/EventPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/markets/{market}/funding:
    get:
      operationId: listFunding
      summary: A page of a market's funding rates, the latest block first
      parameters:
        - {name: market, in: path, required: true, schema: {$ref: '#/components/schemas/u16'}}
        - {name: cursor, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: proofs, in: query, schema: {type: boolean, default: false}}
        - {name: events, in: query, schema: {type: boolean, default: true}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/EventPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}:
    get:
      operationId: getAccount
      summary: An account, by its owner key
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Account'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}/positions:
    get:
      operationId: listPositions
      summary: An account's positions
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/PositionList'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}/orders:
    get:
      operationId: listOrders
      summary: A page of an account's open orders
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: cursor, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/OrderPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}/orders/{client_order_id}:
    get:
      operationId: getClientOrder
      summary: An open or closed order, by its client order id
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: client_order_id, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - {name: proofs, in: query, schema: {type: boolean, default: false}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Order'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}/fills:
    get:
      operationId: listFills
      summary: A page of an account's fills, the latest block first
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: cursor, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: proofs, in: query, schema: {type: boolean, default: false}}
        - {name: events, in: query, schema: {type: boolean, default: true}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/FillPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/orders/{order_id}:
    get:
      operationId: getOrder
      summary: An open or closed order, by its order id
      parameters:
        - {name: order_id, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - {name: proofs, in: query, schema: {type: boolean, default: false}}
        - {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Order'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/blocks/{height}:
    get:
      operationId: getBlock
      summary: The block id and state hash of a committed height
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/HeightSummary'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/blocks/{height}/requests:
    get:
      operationId: getBlockRequests
      summary: A block and its batches
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - {name: format, in: query, schema: {enum: [json, binary], default: json}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockRequests'}}
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Refused'}
  /v1/blocks/{height}/results:
    get:
      operationId: getBlockResults
      summary: A block's result pages
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - {name: format, in: query, schema: {enum: [json, binary], default: json}}
        - {name: cursor, in: query, schema: {$ref: '#/components/schemas/u32'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockResults'}}
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Refused'}
  /v1/blocks/{height}/finality:
    get:
      operationId: getBlockFinality
      summary: The proof that a block is committed
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - {name: format, in: query, schema: {enum: [json, binary], default: json}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockFinality'}}
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Refused'}
  /v1/status:
    get:
      operationId: getStatus
      summary: The validator's heights and condition
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/NodeStatus'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/finality:
    get:
      operationId: getFinality
      summary: The proof of the latest committed block
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockFinality'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/genesis:
    get:
      operationId: getGenesis
      summary: The genesis and the chain id
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Genesis'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/pipeline:
    get:
      operationId: getPipeline
      summary: The latest blocks, the peer links and the request latency
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/Pipeline'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/equivocations:
    get:
      operationId: listEquivocations
      summary: Signed evidence of conflicting proposals and votes
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/EquivocationList'}}
        default: {$ref: '#/components/responses/Refused'}
  /livez:
    get:
      operationId: checkLiveness
      summary: Whether the validator is responsive
      responses:
        '200':
          description: Live
          content:
            application/json: {schema: {$ref: '#/components/schemas/HealthReport'}}
        '503':
          description: Not live
          content:
            application/json: {schema: {$ref: '#/components/schemas/HealthReport'}}
        default: {$ref: '#/components/responses/Refused'}
  /readyz:
    get:
      operationId: checkReadiness
      summary: Whether the validator accepts orders
      responses:
        '200':
          description: Ready
          content:
            application/json: {schema: {$ref: '#/components/schemas/HealthReport'}}
        '503':
          description: Not ready
          content:
            application/json: {schema: {$ref: '#/components/schemas/HealthReport'}}
        default: {$ref: '#/components/responses/Refused'}
components:
  responses:
    Refused:
      description: An error. api.md lists each code with its HTTP status.
      content:
        application/json: {schema: {$ref: '#/components/schemas/RefusedFrame'}}
  schemas:
    u8: {type: integer, minimum: 0, maximum: 255}
    u16: {type: integer, minimum: 0, maximum: 65535}
    u32: {type: integer, minimum: 0, maximum: 4294967295}
    i32: {type: integer, minimum: -2147483648, maximum: 2147483647}
    u64: {type: [integer, string], minimum: 0, pattern: '^[0-9]+$', description: A decimal string above 2^53 - 1.}
    i64: {type: [integer, string], pattern: '^-?[0-9]+$', description: A decimal string beyond 2^53 - 1 in magnitude.}
    bytes: {type: string, pattern: '^([0-9a-fA-F]{2})*$'}
    bytes24: {type: string, pattern: '^[0-9a-fA-F]{48}$'}
    bytes32: {type: string, pattern: '^[0-9a-fA-F]{64}$'}
    bytes64: {type: string, pattern: '^[0-9a-fA-F]{128}$'}
    Side:
      enum: [buy, sell]
    TimeInForce:
      enum: [good_till_cancel, immediate_or_cancel, fill_or_kill, post_only]
    CancelReason:
      enum: [requested, replaced, cancel_all, expired, self_trade, reduce_only, liquidation, insufficient_margin,
        price_outside_band, market_stale, match_limit, below_min_notional, open_interest_limit]
    FillKind:
      enum: [trade, liquidation, deleverage]
    MarketStatus:
      enum: [active, stale, mark_lagging, disputed]
    RejectReason:
      enum: [too_many_actions, unknown_account, unauthorized, rate_limited, unknown_market, invalid_price,
        invalid_quantity, invalid_time, invalid_amount, duplicate_client_order_id, already_cancelled,
        cancel_all_in_progress, unknown_order, post_only_would_cross, fill_or_kill_unfilled, reduce_only_would_increase,
        insufficient_margin, account_order_limit, exchange_order_limit, open_interest_limit, account_limit,
        trade_key_limit, duplicate_trade_key, unknown_trade_key, self_transfer, too_many_prices, position_limit,
        market_stale, price_outside_band, duplicate_deposit, withdrawals_suspended, deposit_below_entry_fee,
        below_min_notional]
    ErrorCode:
      enum: [no_quorum, consensus_stalled, recovering, syncing, disk_full, overloaded, rate_limited, malformed,
        too_large, invalid_signature, expiry_too_soon, expiry_too_late, unknown_account, not_found, history_unavailable,
        slow_reader, too_many_subscriptions, clock_skew]
    CommitRule:
      enum: [three_chain, two_chain]
    BlockStage:
      enum: [proposed, certified, locked, committed, discarded]
    Action:
      oneOf:
        - $ref: '#/components/schemas/PlaceOrder'
        - $ref: '#/components/schemas/CancelOrder'
        - $ref: '#/components/schemas/ReplaceOrder'
        - $ref: '#/components/schemas/CancelOrderById'
        - $ref: '#/components/schemas/CancelAll'
        - $ref: '#/components/schemas/ScheduleCancelAll'
        - $ref: '#/components/schemas/Deposit'
        - $ref: '#/components/schemas/Withdraw'
        - $ref: '#/components/schemas/Transfer'
        - $ref: '#/components/schemas/AddTradeKey'
        - $ref: '#/components/schemas/RevokeTradeKey'
        - $ref: '#/components/schemas/UpdateOraclePrices'
        - $ref: '#/components/schemas/CancelAllInMarket'
        - $ref: '#/components/schemas/DepositOnce'
        - $ref: '#/components/schemas/FundInsurance'
    Event:
      oneOf:
        - $ref: '#/components/schemas/OrderPlaced'
        - $ref: '#/components/schemas/OrderCancelled'
        - $ref: '#/components/schemas/OrderReplaced'
        - $ref: '#/components/schemas/Fill'
        - $ref: '#/components/schemas/ActionRejected'
        - $ref: '#/components/schemas/CancelRecorded'
        - $ref: '#/components/schemas/CancelAllAccepted'
        - $ref: '#/components/schemas/CancelAllScheduled'
        - $ref: '#/components/schemas/Deposited'
        - $ref: '#/components/schemas/Withdrawn'
        - $ref: '#/components/schemas/Transferred'
        - $ref: '#/components/schemas/TradeKeyChanged'
        - $ref: '#/components/schemas/OraclePricesAccepted'
        - $ref: '#/components/schemas/MarkPriceUpdated'
        - $ref: '#/components/schemas/FundingApplied'
        - $ref: '#/components/schemas/AccountLiquidated'
        - $ref: '#/components/schemas/CancelAllInMarketAccepted'
        - $ref: '#/components/schemas/OrderReduced'
        - $ref: '#/components/schemas/RemainderCancelled'
        - $ref: '#/components/schemas/EntryFeePaid'
        - $ref: '#/components/schemas/InsuranceFunded'
        - $ref: '#/components/schemas/MarketStatusChanged'
    Stream:
      oneOf:
        - $ref: '#/components/schemas/AccountStream'
        - $ref: '#/components/schemas/BookStream'
        - $ref: '#/components/schemas/TradeStream'
        - $ref: '#/components/schemas/PriceStream'
    ClientFrame:
      oneOf:
        - $ref: '#/components/schemas/SubmitFrame'
        - $ref: '#/components/schemas/WatchFrame'
        - $ref: '#/components/schemas/SubscribeFrame'
        - $ref: '#/components/schemas/UnsubscribeFrame'
        - $ref: '#/components/schemas/ConfigureFrame'
    ServerFrame:
      oneOf:
        - $ref: '#/components/schemas/AcceptedFrame'
        - $ref: '#/components/schemas/RefusedFrame'
        - $ref: '#/components/schemas/PendingFrame'
        - $ref: '#/components/schemas/RetractedFrame'
        - $ref: '#/components/schemas/CommittedFrame'
        - $ref: '#/components/schemas/ExpiredFrame'
        - $ref: '#/components/schemas/UnknownFrame'
        - $ref: '#/components/schemas/SubscribedFrame'
        - $ref: '#/components/schemas/StreamFrame'
        - $ref: '#/components/schemas/PendingStreamFrame'
        - $ref: '#/components/schemas/UnsubscribedFrame'
        - $ref: '#/components/schemas/FinalityFrame'
    SignedStatement:
      oneOf:
        - $ref: '#/components/schemas/SignedBlockId'
        - $ref: '#/components/schemas/Vote'
    Request:
      oneOf:
        - $ref: '#/components/schemas/SignedRequest'
        - $ref: '#/components/schemas/bytes'
    RequestOutcome:
      oneOf:
        - $ref: '#/components/schemas/CommittedFrame'
        - $ref: '#/components/schemas/ExpiredFrame'
        - $ref: '#/components/schemas/UnknownFrame'
    PlaceOrder:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: place_order}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        quantity: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        time_in_force: {$ref: '#/components/schemas/TimeInForce'}
        is_reduce_only: {type: boolean}
        good_till_ms: {$ref: '#/components/schemas/u64'}
    CancelOrder:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: cancel_order}
        client_order_id: {$ref: '#/components/schemas/u64'}
    ReplaceOrder:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: replace_order}
        client_order_id: {$ref: '#/components/schemas/u64'}
        price: {$ref: '#/components/schemas/u32'}
        quantity: {$ref: '#/components/schemas/u64'}
    CancelOrderById:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: cancel_order_by_id}
        order_id: {$ref: '#/components/schemas/u64'}
    CancelAll:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: cancel_all}
    ScheduleCancelAll:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: schedule_cancel_all}
        deadline_ms: {$ref: '#/components/schemas/u64'}
    Deposit:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: deposit}
        recipient: {$ref: '#/components/schemas/bytes32'}
        amount: {$ref: '#/components/schemas/i64'}
    Withdraw:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: withdraw}
        amount: {$ref: '#/components/schemas/i64'}
    Transfer:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: transfer}
        recipient: {$ref: '#/components/schemas/bytes32'}
        amount: {$ref: '#/components/schemas/i64'}
    AddTradeKey:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: add_trade_key}
        trade_key: {$ref: '#/components/schemas/bytes32'}
    RevokeTradeKey:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: revoke_trade_key}
        trade_key: {$ref: '#/components/schemas/bytes32'}
    OraclePrice:
      type: object
      additionalProperties: false
      properties:
        market: {$ref: '#/components/schemas/u16'}
        price: {$ref: '#/components/schemas/u32'}
    UpdateOraclePrices:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: update_oracle_prices}
        publish_time_ms: {$ref: '#/components/schemas/u64'}
        prices: {type: array, items: {$ref: '#/components/schemas/OraclePrice'}}
    CancelAllInMarket:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: cancel_all_in_market}
        market: {$ref: '#/components/schemas/u16'}
    DepositOnce:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: deposit_once}
        recipient: {$ref: '#/components/schemas/bytes32'}
        amount: {$ref: '#/components/schemas/i64'}
        deposit_id: {$ref: '#/components/schemas/u64'}
    FundInsurance:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: fund_insurance}
        amount: {$ref: '#/components/schemas/i64'}
    RequestBody:
      type: object
      additionalProperties: false
      properties:
        signer: {$ref: '#/components/schemas/bytes32'}
        owner: {oneOf: [{$ref: '#/components/schemas/bytes32'}, {type: 'null'}]}
        nonce: {$ref: '#/components/schemas/u64'}
        expiry_ms: {$ref: '#/components/schemas/u64'}
        actions: {type: array, items: {$ref: '#/components/schemas/Action'}}
    SignedRequest:
      type: object
      additionalProperties: false
      properties:
        body: {$ref: '#/components/schemas/RequestBody'}
        signature: {$ref: '#/components/schemas/bytes64'}
    Receipt:
      type: object
      additionalProperties: false
      required: [request_id, events]
      properties:
        request_id: {oneOf: [{$ref: '#/components/schemas/bytes24'}, {type: 'null'}]}
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
    AccountStamp:
      type: object
      additionalProperties: false
      required: [id, sequence]
      properties:
        id: {$ref: '#/components/schemas/u32'}
        sequence: {$ref: '#/components/schemas/u64'}
    OrderPlaced:
      type: object
      additionalProperties: false
      required: [type, action_index, account, order_id, client_order_id, market, side, price, filled_quantity,
        resting_quantity]
      properties:
        type: {const: order_placed}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        filled_quantity: {$ref: '#/components/schemas/u64'}
        resting_quantity: {$ref: '#/components/schemas/u64'}
    OrderCancelled:
      type: object
      additionalProperties: false
      required: [type, action_index, account, order_id, client_order_id, market, side, price, cancelled_quantity,
        reason]
      properties:
        type: {const: order_cancelled}
        action_index: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        account: {$ref: '#/components/schemas/AccountStamp'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        cancelled_quantity: {$ref: '#/components/schemas/u64'}
        reason: {$ref: '#/components/schemas/CancelReason'}
    OrderReplaced:
      type: object
      additionalProperties: false
      required: [type, action_index, account, order_id, client_order_id, market, side, price, filled_quantity,
        resting_quantity, old_order_id, old_price, old_resting_quantity]
      properties:
        type: {const: order_replaced}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        filled_quantity: {$ref: '#/components/schemas/u64'}
        resting_quantity: {$ref: '#/components/schemas/u64'}
        old_order_id: {$ref: '#/components/schemas/u64'}
        old_price: {$ref: '#/components/schemas/u32'}
        old_resting_quantity: {$ref: '#/components/schemas/u64'}
    FillParty:
      type: object
      additionalProperties: false
      required: [account, order_id, client_order_id, remaining_quantity, position, fee, realized_profit,
        funding_payment, previous_fill_height]
      properties:
        account: {$ref: '#/components/schemas/AccountStamp'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        remaining_quantity: {$ref: '#/components/schemas/u64'}
        position: {$ref: '#/components/schemas/i64'}
        fee: {$ref: '#/components/schemas/i64'}
        realized_profit: {$ref: '#/components/schemas/i64'}
        funding_payment: {$ref: '#/components/schemas/i64'}
        previous_fill_height: {$ref: '#/components/schemas/u64'}
    Fill:
      type: object
      additionalProperties: false
      required: [trade_id, kind, market, taker_side, price, quantity, maker, taker]
      properties:
        type: {const: fill}
        trade_id: {$ref: '#/components/schemas/u64'}
        kind: {$ref: '#/components/schemas/FillKind'}
        market: {$ref: '#/components/schemas/u16'}
        taker_side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        quantity: {$ref: '#/components/schemas/u64'}
        maker: {$ref: '#/components/schemas/FillParty'}
        taker: {$ref: '#/components/schemas/FillParty'}
    ActionRejected:
      type: object
      additionalProperties: false
      required: [type, action_index, account, reason]
      properties:
        type: {const: action_rejected}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {oneOf: [{$ref: '#/components/schemas/AccountStamp'}, {type: 'null'}]}
        reason: {$ref: '#/components/schemas/RejectReason'}
    CancelRecorded:
      type: object
      additionalProperties: false
      required: [type, action_index, account, client_order_id, expiry_ms]
      properties:
        type: {const: cancel_recorded}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        expiry_ms: {$ref: '#/components/schemas/u64'}
    CancelAllAccepted:
      type: object
      additionalProperties: false
      required: [type, action_index, account, remaining_order_count]
      properties:
        type: {const: cancel_all_accepted}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        remaining_order_count: {$ref: '#/components/schemas/u32'}
    CancelAllScheduled:
      type: object
      additionalProperties: false
      required: [type, action_index, account, deadline_ms]
      properties:
        type: {const: cancel_all_scheduled}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        deadline_ms: {$ref: '#/components/schemas/u64'}
    Deposited:
      type: object
      additionalProperties: false
      required: [type, action_index, account, amount]
      properties:
        type: {const: deposited}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        amount: {$ref: '#/components/schemas/i64'}
    Withdrawn:
      type: object
      additionalProperties: false
      required: [type, action_index, account, amount]
      properties:
        type: {const: withdrawn}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        amount: {$ref: '#/components/schemas/i64'}
    Transferred:
      type: object
      additionalProperties: false
      required: [type, action_index, account, recipient, amount]
      properties:
        type: {const: transferred}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        recipient: {$ref: '#/components/schemas/AccountStamp'}
        amount: {$ref: '#/components/schemas/i64'}
    TradeKeyChanged:
      type: object
      additionalProperties: false
      required: [type, action_index, account, trade_key, is_active]
      properties:
        type: {const: trade_key_changed}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        trade_key: {$ref: '#/components/schemas/bytes32'}
        is_active: {type: boolean}
    OraclePricesAccepted:
      type: object
      additionalProperties: false
      required: [type, action_index]
      properties:
        type: {const: oracle_prices_accepted}
        action_index: {$ref: '#/components/schemas/u16'}
    MarkPriceUpdated:
      type: object
      additionalProperties: false
      required: [type, market, mark_price, is_stale]
      properties:
        type: {const: mark_price_updated}
        market: {$ref: '#/components/schemas/u16'}
        mark_price: {$ref: '#/components/schemas/u32'}
        is_stale: {type: boolean}
    FundingApplied:
      type: object
      additionalProperties: false
      required: [type, market, rate_ppm, funding_index]
      properties:
        type: {const: funding_applied}
        market: {$ref: '#/components/schemas/u16'}
        rate_ppm: {$ref: '#/components/schemas/i32'}
        funding_index: {$ref: '#/components/schemas/i64'}
    AccountLiquidated:
      type: object
      additionalProperties: false
      required: [type, account, equity, maintenance_margin, insurance_payment]
      properties:
        type: {const: account_liquidated}
        account: {$ref: '#/components/schemas/AccountStamp'}
        equity: {$ref: '#/components/schemas/i64'}
        maintenance_margin: {$ref: '#/components/schemas/i64'}
        insurance_payment: {$ref: '#/components/schemas/i64'}
    CancelAllInMarketAccepted:
      type: object
      additionalProperties: false
      required: [type, action_index, account, market, remaining_order_count]
      properties:
        type: {const: cancel_all_in_market_accepted}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        market: {$ref: '#/components/schemas/u16'}
        remaining_order_count: {$ref: '#/components/schemas/u32'}
    OrderReduced:
      type: object
      additionalProperties: false
      required: [type, account, order_id, client_order_id, market, side, price, cancelled_quantity, resting_quantity]
      properties:
        type: {const: order_reduced}
        account: {$ref: '#/components/schemas/AccountStamp'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        cancelled_quantity: {$ref: '#/components/schemas/u64'}
        resting_quantity: {$ref: '#/components/schemas/u64'}
    RemainderCancelled:
      type: object
      additionalProperties: false
      required: [type, account, order_id, client_order_id, market, cancelled_quantity, reason]
      properties:
        type: {const: remainder_cancelled}
        account: {$ref: '#/components/schemas/AccountStamp'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        cancelled_quantity: {$ref: '#/components/schemas/u64'}
        reason: {$ref: '#/components/schemas/CancelReason'}
    EntryFeePaid:
      type: object
      additionalProperties: false
      required: [type, account, amount]
      properties:
        type: {const: entry_fee_paid}
        account: {$ref: '#/components/schemas/AccountStamp'}
        amount: {$ref: '#/components/schemas/i64'}
    InsuranceFunded:
      type: object
      additionalProperties: false
      required: [type, action_index, account, amount]
      properties:
        type: {const: insurance_funded}
        action_index: {$ref: '#/components/schemas/u16'}
        account: {$ref: '#/components/schemas/AccountStamp'}
        amount: {$ref: '#/components/schemas/i64'}
    MarketStatusChanged:
      type: object
      additionalProperties: false
      required: [type, market, status, oracle_price]
      properties:
        type: {const: market_status_changed}
        market: {$ref: '#/components/schemas/u16'}
        status: {$ref: '#/components/schemas/MarketStatus'}
        oracle_price: {$ref: '#/components/schemas/u32'}
    ExecutionHeader:
      type: object
      additionalProperties: false
      required: [height, block_id, time_ms, state_hash, results_root, result_page_count, invalid_signatures_hash,
        previous_header_hash]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        block_id: {$ref: '#/components/schemas/bytes32'}
        time_ms: {$ref: '#/components/schemas/u64'}
        state_hash: {$ref: '#/components/schemas/bytes32'}
        results_root: {$ref: '#/components/schemas/bytes32'}
        result_page_count: {$ref: '#/components/schemas/u32'}
        invalid_signatures_hash: {$ref: '#/components/schemas/bytes32'}
        previous_header_hash: {$ref: '#/components/schemas/bytes32'}
    Demotion:
      type: object
      additionalProperties: false
      required: [validator, until_term]
      properties:
        validator: {$ref: '#/components/schemas/u16'}
        until_term: {$ref: '#/components/schemas/u64'}
    VoteData:
      type: object
      additionalProperties: false
      required: [height, block_id, proposer, demotions, committed_header]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        block_id: {$ref: '#/components/schemas/bytes32'}
        proposer: {$ref: '#/components/schemas/u16'}
        demotions: {type: array, items: {$ref: '#/components/schemas/Demotion'}}
        committed_header: {oneOf: [{$ref: '#/components/schemas/ExecutionHeader'}, {type: 'null'}]}
    ValidatorSignature:
      type: object
      additionalProperties: false
      required: [signer, signature]
      properties:
        signer: {$ref: '#/components/schemas/u16'}
        signature: {$ref: '#/components/schemas/bytes64'}
    QuorumCertificate:
      type: object
      additionalProperties: false
      required: [data, signatures]
      properties:
        data: {$ref: '#/components/schemas/VoteData'}
        signatures: {type: array, items: {$ref: '#/components/schemas/ValidatorSignature'}}
    FinalityProof:
      type: object
      additionalProperties: false
      required: [headers, certificate]
      properties:
        headers: {type: array, items: {$ref: '#/components/schemas/ExecutionHeader'}}
        certificate: {$ref: '#/components/schemas/QuorumCertificate'}
    PageProof:
      type: object
      additionalProperties: false
      required: [page_index, page, path]
      properties:
        page_index: {$ref: '#/components/schemas/u32'}
        page: {$ref: '#/components/schemas/bytes'}
        path: {type: array, items: {$ref: '#/components/schemas/bytes32'}}
    EventProof:
      type: object
      additionalProperties: false
      required: [finality, pages]
      properties:
        finality: {$ref: '#/components/schemas/FinalityProof'}
        pages: {type: array, items: {$ref: '#/components/schemas/PageProof'}}
    BatchReference:
      type: object
      additionalProperties: false
      required: [digest, size_bytes, action_count]
      properties:
        action_count: {$ref: '#/components/schemas/u32'}
        digest: {$ref: '#/components/schemas/bytes32'}
        size_bytes: {$ref: '#/components/schemas/u32'}
    BlockContent:
      type: object
      additionalProperties: false
      required: [rules_version, height, time_ms, proposer, parent_height, parent_id, batches, successor, self_demotion_term_count]
      properties:
        rules_version: {$ref: '#/components/schemas/u32'}
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        proposer: {$ref: '#/components/schemas/u16'}
        parent_height: {$ref: '#/components/schemas/u64'}
        parent_id: {$ref: '#/components/schemas/bytes32'}
        batches: {type: array, items: {$ref: '#/components/schemas/BatchReference'}}
        successor: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        self_demotion_term_count: {$ref: '#/components/schemas/u32'}
    BatchContent:
      type: object
      additionalProperties: false
      required: [author, previous_digest, expiry_ms, requests]
      properties:
        author: {$ref: '#/components/schemas/u16'}
        previous_digest: {$ref: '#/components/schemas/bytes32'}
        expiry_ms: {$ref: '#/components/schemas/u64'}
        requests: {$ref: '#/components/schemas/bytes'}
    SubmitFrame:
      type: object
      additionalProperties: false
      required: [type, requests]
      properties:
        type: {const: submit}
        requests: {type: array, items: {$ref: '#/components/schemas/Request'}}
        send_pending_results: {type: boolean}
    WatchFrame:
      type: object
      additionalProperties: false
      required: [type, request_ids]
      properties:
        type: {const: watch}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
    AccountStream:
      type: object
      additionalProperties: false
      required: [type, key]
      properties:
        type: {const: account}
        key: {$ref: '#/components/schemas/bytes32'}
    BookStream:
      type: object
      additionalProperties: false
      required: [type, market]
      properties:
        type: {const: book}
        market: {$ref: '#/components/schemas/u16'}
    TradeStream:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: trades}
        market: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
    PriceStream:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: prices}
        market: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
    SubscribeFrame:
      type: object
      additionalProperties: false
      required: [type, stream]
      properties:
        type: {const: subscribe}
        stream: {$ref: '#/components/schemas/Stream'}
        from_height: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        send_pending_results: {type: boolean}
        send_proofs: {type: boolean}
    UnsubscribeFrame:
      type: object
      additionalProperties: false
      required: [type, stream]
      properties:
        type: {const: unsubscribe}
        stream: {$ref: '#/components/schemas/Stream'}
    ConfigureFrame:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: configure}
        finality_interval_ms: {$ref: '#/components/schemas/u32'}
        book_interval_ms: {$ref: '#/components/schemas/u32'}
        omit_repeated_signatures: {type: boolean}
    AcceptedFrame:
      type: object
      additionalProperties: false
      required: [type, status, request_ids]
      properties:
        type: {const: accepted}
        status: {const: pending}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
    RefusedFrame:
      type: object
      additionalProperties: false
      required: [type, status, request_ids, code, retry_after_ms, message]
      properties:
        type: {const: refused}
        status: {const: refused}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
        code: {$ref: '#/components/schemas/ErrorCode'}
        retry_after_ms: {$ref: '#/components/schemas/u32'}
        message: {type: string}
    PendingFrame:
      type: object
      additionalProperties: false
      required: [type, status, height, block_id, receipts]
      properties:
        type: {const: pending}
        status: {const: pending}
        height: {$ref: '#/components/schemas/u64'}
        block_id: {$ref: '#/components/schemas/bytes32'}
        receipts: {type: array, items: {$ref: '#/components/schemas/Receipt'}}
    RetractedFrame:
      type: object
      additionalProperties: false
      required: [type, block_id]
      properties:
        type: {const: retracted}
        block_id: {$ref: '#/components/schemas/bytes32'}
    CommittedFrame:
      type: object
      additionalProperties: false
      required: [type, status, height, receipts, finality, pages, request_ids]
      properties:
        type: {const: committed}
        status: {const: committed}
        height: {$ref: '#/components/schemas/u64'}
        receipts: {type: array, items: {$ref: '#/components/schemas/Receipt'}}
        finality: {$ref: '#/components/schemas/FinalityProof'}
        pages: {type: array, items: {$ref: '#/components/schemas/PageProof'}}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
    ExpiredFrame:
      type: object
      additionalProperties: false
      required: [type, status, request_ids]
      properties:
        type: {const: expired}
        status: {const: expired}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
    UnknownFrame:
      type: object
      additionalProperties: false
      required: [type, status, request_ids]
      properties:
        type: {const: unknown}
        status: {const: unknown}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
    BookLevel:
      type: object
      additionalProperties: false
      required: [price, quantity, order_count]
      properties:
        price: {$ref: '#/components/schemas/u32'}
        quantity: {$ref: '#/components/schemas/u64'}
        order_count: {$ref: '#/components/schemas/u32'}
    BookInfo:
      type: object
      additionalProperties: false
      required: [bids, asks]
      properties:
        bids: {type: array, items: {$ref: '#/components/schemas/BookLevel'}}
        asks: {type: array, items: {$ref: '#/components/schemas/BookLevel'}}
    SubscribedFrame:
      type: object
      additionalProperties: false
      required: [type, stream, from_height, book]
      properties:
        type: {const: subscribed}
        stream: {$ref: '#/components/schemas/Stream'}
        from_height: {$ref: '#/components/schemas/u64'}
        book: {oneOf: [{$ref: '#/components/schemas/BookInfo'}, {type: 'null'}]}
    BookChange:
      type: object
      additionalProperties: false
      required: [side, price, quantity_change]
      properties:
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        quantity_change: {$ref: '#/components/schemas/i64'}
    StreamFrame:
      type: object
      additionalProperties: false
      required: [type, status, stream, from_height, height, time_ms, account, events, book_changes, proof]
      properties:
        type: {const: stream}
        status: {const: committed}
        stream: {$ref: '#/components/schemas/Stream'}
        from_height: {$ref: '#/components/schemas/u64'}
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        account: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
        book_changes: {type: array, items: {$ref: '#/components/schemas/BookChange'}}
        proof: {oneOf: [{$ref: '#/components/schemas/EventProof'}, {type: 'null'}]}
    PendingStreamFrame:
      type: object
      additionalProperties: false
      required: [type, status, stream, height, block_id, events, book_changes]
      properties:
        type: {const: pending_stream}
        status: {const: pending}
        stream: {$ref: '#/components/schemas/Stream'}
        height: {$ref: '#/components/schemas/u64'}
        block_id: {$ref: '#/components/schemas/bytes32'}
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
        book_changes: {type: array, items: {$ref: '#/components/schemas/BookChange'}}
    UnsubscribedFrame:
      type: object
      additionalProperties: false
      required: [type, stream, from_height, code, message]
      properties:
        type: {const: unsubscribed}
        stream: {$ref: '#/components/schemas/Stream'}
        from_height: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        code: {oneOf: [{$ref: '#/components/schemas/ErrorCode'}, {type: 'null'}]}
        message: {type: string}
    FinalityFrame:
      type: object
      additionalProperties: false
      required: [type, height, time_ms, finality]
      properties:
        type: {const: finality}
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        finality: {$ref: '#/components/schemas/FinalityProof'}
    GenesisValidator:
      type: object
      additionalProperties: false
      required: [name, public_key]
      properties:
        name: {type: string}
        public_key: {$ref: '#/components/schemas/bytes32'}
    MarketConfig:
      type: object
      additionalProperties: false
      required: [symbol, price_decimals, quantity_decimals, initial_price, initial_margin_ppm, maintenance_margin_ppm,
        maker_fee_ppm, taker_fee_ppm, liquidation_fee_ppm, max_funding_rate_ppm]
      properties:
        symbol: {type: string}
        price_decimals: {$ref: '#/components/schemas/u8'}
        quantity_decimals: {$ref: '#/components/schemas/u8'}
        initial_price: {$ref: '#/components/schemas/u32'}
        initial_margin_ppm: {$ref: '#/components/schemas/i32'}
        maintenance_margin_ppm: {$ref: '#/components/schemas/i32'}
        maker_fee_ppm: {$ref: '#/components/schemas/i32'}
        taker_fee_ppm: {$ref: '#/components/schemas/i32'}
        liquidation_fee_ppm: {$ref: '#/components/schemas/i32'}
        max_funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        price_band_ppm: {$ref: '#/components/schemas/i32'}
        impact_notional_micros: {$ref: '#/components/schemas/u64'}
        max_open_interest: {$ref: '#/components/schemas/u64'}
    ExchangeLimits:
      type: object
      additionalProperties: false
      required: [max_accounts, max_orders, max_orders_per_account, max_positions, max_trade_keys_per_account,
        max_actions_per_second, max_matches_per_order]
      properties:
        max_accounts: {$ref: '#/components/schemas/u32'}
        max_orders: {$ref: '#/components/schemas/u32'}
        max_orders_per_account: {$ref: '#/components/schemas/u32'}
        max_positions: {$ref: '#/components/schemas/u32'}
        max_trade_keys_per_account: {$ref: '#/components/schemas/u32'}
        max_actions_per_second: {$ref: '#/components/schemas/u32'}
        max_matches_per_order: {$ref: '#/components/schemas/u32'}
        max_bulk_cancels_per_block: {$ref: '#/components/schemas/u32'}
        margin_checks_per_block: {$ref: '#/components/schemas/u32'}
        max_liquidation_steps_per_block: {$ref: '#/components/schemas/u32'}
        max_bulk_cancels_per_second: {$ref: '#/components/schemas/u32'}
        max_liquidation_steps_per_second: {$ref: '#/components/schemas/u32'}
        max_deposit_ids: {$ref: '#/components/schemas/u32'}
    ResourcePrices:
      type: object
      additionalProperties: false
      required: [entry_fee_micros, equity_per_order_micros, min_position_margin_micros,
        collateral_per_action_rate_micros]
      properties:
        entry_fee_micros: {$ref: '#/components/schemas/u64'}
        equity_per_order_micros: {$ref: '#/components/schemas/u64'}
        min_position_margin_micros: {$ref: '#/components/schemas/u64'}
        collateral_per_action_rate_micros: {$ref: '#/components/schemas/u64'}
        dust_notional_micros: {$ref: '#/components/schemas/u64'}
        min_notional_micros: {$ref: '#/components/schemas/u64'}
    ExchangeConfig:
      type: object
      additionalProperties: false
      required: [collateral_decimals, markets, bridge_key, oracle_keys, max_oracle_age_ms, funding_interval_ms,
        initial_insurance_fund, limits]
      properties:
        collateral_decimals: {$ref: '#/components/schemas/u8'}
        markets: {type: array, items: {$ref: '#/components/schemas/MarketConfig'}}
        bridge_key: {$ref: '#/components/schemas/bytes32'}
        oracle_keys: {type: array, items: {$ref: '#/components/schemas/bytes32'}}
        max_oracle_age_ms: {$ref: '#/components/schemas/u32'}
        funding_interval_ms: {$ref: '#/components/schemas/u32'}
        initial_insurance_fund: {$ref: '#/components/schemas/i64'}
        limits: {$ref: '#/components/schemas/ExchangeLimits'}
        resource_prices: {$ref: '#/components/schemas/ResourcePrices'}
        is_initial_price_tradable: {type: boolean}
        max_stale_seconds: {$ref: '#/components/schemas/u32'}
        allows_deposit_without_id: {type: boolean}
    Genesis:
      type: object
      additionalProperties: false
      required: [format_version, chain_name, validators, commit_rule, block_interval_ms, term_length, max_clock_skew_ms,
        max_request_lifetime_ms, max_block_bytes, max_uncommitted_bytes, exchange, chain_id]
      properties:
        format_version: {$ref: '#/components/schemas/u32'}
        chain_name: {type: string}
        validators: {type: array, items: {$ref: '#/components/schemas/GenesisValidator'}}
        commit_rule: {$ref: '#/components/schemas/CommitRule'}
        block_interval_ms: {$ref: '#/components/schemas/u32'}
        min_block_interval_ms: {$ref: '#/components/schemas/u32'}
        max_round_trip_ms: {$ref: '#/components/schemas/u32'}
        term_length: {$ref: '#/components/schemas/u32'}
        max_clock_skew_ms: {$ref: '#/components/schemas/u32'}
        max_request_lifetime_ms: {$ref: '#/components/schemas/u32'}
        max_block_bytes: {$ref: '#/components/schemas/u32'}
        max_uncommitted_bytes: {$ref: '#/components/schemas/u32'}
        max_block_actions: {$ref: '#/components/schemas/u32'}
        exchange: {$ref: '#/components/schemas/ExchangeConfig'}
        chain_id: {$ref: '#/components/schemas/bytes32'}
    SignedBlockId:
      type: object
      additionalProperties: false
      required: [type, height, block_id, signature]
      properties:
        type: {const: signed_block_id}
        height: {$ref: '#/components/schemas/u64'}
        block_id: {$ref: '#/components/schemas/bytes32'}
        signature: {$ref: '#/components/schemas/bytes64'}
    Vote:
      type: object
      additionalProperties: false
      required: [type, data, signature]
      properties:
        type: {const: vote}
        data: {$ref: '#/components/schemas/VoteData'}
        signature: {$ref: '#/components/schemas/bytes64'}
    Equivocation:
      type: object
      additionalProperties: false
      required: [validator, first, second]
      properties:
        validator: {$ref: '#/components/schemas/u16'}
        first: {$ref: '#/components/schemas/SignedStatement'}
        second: {$ref: '#/components/schemas/SignedStatement'}
    PositionInfo:
      type: object
      additionalProperties: false
      required: [market, size, entry_notional, unrealized_profit, unsettled_funding, liquidation_price]
      properties:
        market: {$ref: '#/components/schemas/u16'}
        size: {$ref: '#/components/schemas/i64'}
        entry_notional: {$ref: '#/components/schemas/i64'}
        unrealized_profit: {$ref: '#/components/schemas/i64'}
        unsettled_funding: {$ref: '#/components/schemas/i64'}
        liquidation_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
    OrderInfo:
      type: object
      additionalProperties: false
      required: [account, order_id, client_order_id, market, side, price, filled_quantity, resting_quantity,
        is_post_only, is_reduce_only, good_till_ms]
      properties:
        account: {$ref: '#/components/schemas/u32'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        filled_quantity: {$ref: '#/components/schemas/u64'}
        resting_quantity: {$ref: '#/components/schemas/u64'}
        is_post_only: {type: boolean}
        is_reduce_only: {type: boolean}
        good_till_ms: {$ref: '#/components/schemas/u64'}
    OpenOrder:
      type: object
      additionalProperties: false
      required: [height, status, account, order_id, client_order_id, market, side, price, filled_quantity,
        resting_quantity, is_post_only, is_reduce_only, good_till_ms, filled_notional, average_fill_price]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        status: {const: open}
        account: {$ref: '#/components/schemas/u32'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        filled_quantity: {$ref: '#/components/schemas/u64'}
        resting_quantity: {$ref: '#/components/schemas/u64'}
        is_post_only: {type: boolean}
        is_reduce_only: {type: boolean}
        good_till_ms: {$ref: '#/components/schemas/u64'}
        filled_notional: {oneOf: [{$ref: '#/components/schemas/i64'}, {type: 'null'}]}
        average_fill_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
    ClosedOrder:
      type: object
      additionalProperties: false
      required: [height, status, account, order_id, client_order_id, market, side, price, filled_quantity,
        resting_quantity, cancel_reason, next_order_id, closed_height, closed_time_ms, proof, filled_notional,
        average_fill_price]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        status: {enum: [filled, cancelled, replaced]}
        account: {$ref: '#/components/schemas/u32'}
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        filled_quantity: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        resting_quantity: {$ref: '#/components/schemas/u64'}
        cancel_reason: {oneOf: [{$ref: '#/components/schemas/CancelReason'}, {type: 'null'}]}
        next_order_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        closed_height: {$ref: '#/components/schemas/u64'}
        closed_time_ms: {$ref: '#/components/schemas/u64'}
        proof: {oneOf: [{$ref: '#/components/schemas/EventProof'}, {type: 'null'}]}
        filled_notional: {oneOf: [{$ref: '#/components/schemas/i64'}, {type: 'null'}]}
        average_fill_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
    Order:
      oneOf:
        - $ref: '#/components/schemas/OpenOrder'
        - $ref: '#/components/schemas/ClosedOrder'
    Account:
      type: object
      additionalProperties: false
      required: [height, id, owner, collateral, equity, initial_margin, maintenance_margin, order_margin,
        open_order_count, cancel_all_deadline_ms, last_sequence, last_fill_height, positions, trade_keys,
        remaining_allowance, allowance_capacity, allowance_per_minute]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        id: {$ref: '#/components/schemas/u32'}
        owner: {$ref: '#/components/schemas/bytes32'}
        collateral: {$ref: '#/components/schemas/i64'}
        equity: {$ref: '#/components/schemas/i64'}
        initial_margin: {$ref: '#/components/schemas/i64'}
        maintenance_margin: {$ref: '#/components/schemas/i64'}
        order_margin: {$ref: '#/components/schemas/i64'}
        open_order_count: {$ref: '#/components/schemas/u32'}
        cancel_all_deadline_ms: {$ref: '#/components/schemas/u64'}
        last_sequence: {$ref: '#/components/schemas/u64'}
        last_fill_height: {$ref: '#/components/schemas/u64'}
        positions: {type: array, items: {$ref: '#/components/schemas/PositionInfo'}}
        trade_keys: {type: array, items: {$ref: '#/components/schemas/bytes32'}}
        remaining_allowance: {$ref: '#/components/schemas/u32'}
        allowance_capacity: {$ref: '#/components/schemas/u32'}
        allowance_per_minute: {$ref: '#/components/schemas/u32'}
    PositionList:
      type: object
      additionalProperties: false
      required: [height, positions]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        positions: {type: array, items: {$ref: '#/components/schemas/PositionInfo'}}
    OrderPage:
      type: object
      additionalProperties: false
      required: [height, orders, next_cursor]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        orders: {type: array, items: {$ref: '#/components/schemas/OrderInfo'}}
        next_cursor: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
    Book:
      type: object
      additionalProperties: false
      required: [height, bids, asks]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        bids: {type: array, items: {$ref: '#/components/schemas/BookLevel'}}
        asks: {type: array, items: {$ref: '#/components/schemas/BookLevel'}}
    Market:
      type: object
      additionalProperties: false
      required: [market, mark_price, is_stale, funding_rate_ppm, funding_index, open_interest, symbol, price_decimals,
        quantity_decimals, initial_price, initial_margin_ppm, maintenance_margin_ppm, maker_fee_ppm, taker_fee_ppm,
        liquidation_fee_ppm, max_funding_rate_ppm, price_band_ppm, impact_notional_micros, max_open_interest, status,
        oracle_price, predicted_funding_rate_ppm]
      properties:
        market: {$ref: '#/components/schemas/u16'}
        mark_price: {$ref: '#/components/schemas/u32'}
        is_stale: {type: boolean}
        funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        funding_index: {$ref: '#/components/schemas/i64'}
        open_interest: {$ref: '#/components/schemas/u64'}
        symbol: {type: string}
        price_decimals: {$ref: '#/components/schemas/u8'}
        quantity_decimals: {$ref: '#/components/schemas/u8'}
        initial_price: {$ref: '#/components/schemas/u32'}
        initial_margin_ppm: {$ref: '#/components/schemas/i32'}
        maintenance_margin_ppm: {$ref: '#/components/schemas/i32'}
        maker_fee_ppm: {$ref: '#/components/schemas/i32'}
        taker_fee_ppm: {$ref: '#/components/schemas/i32'}
        liquidation_fee_ppm: {$ref: '#/components/schemas/i32'}
        max_funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        price_band_ppm: {$ref: '#/components/schemas/i32'}
        impact_notional_micros: {$ref: '#/components/schemas/u64'}
        max_open_interest: {$ref: '#/components/schemas/u64'}
        status: {$ref: '#/components/schemas/MarketStatus'}
        oracle_price: {$ref: '#/components/schemas/u32'}
        predicted_funding_rate_ppm: {$ref: '#/components/schemas/i32'}
    MarketAtHeight:
      type: object
      additionalProperties: false
      required: [height, market, mark_price, is_stale, funding_rate_ppm, funding_index, open_interest, symbol,
        price_decimals, quantity_decimals, initial_price, initial_margin_ppm, maintenance_margin_ppm, maker_fee_ppm,
        taker_fee_ppm, liquidation_fee_ppm, max_funding_rate_ppm, price_band_ppm, impact_notional_micros,
        max_open_interest, status, oracle_price, predicted_funding_rate_ppm]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        mark_price: {$ref: '#/components/schemas/u32'}
        is_stale: {type: boolean}
        funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        funding_index: {$ref: '#/components/schemas/i64'}
        open_interest: {$ref: '#/components/schemas/u64'}
        symbol: {type: string}
        price_decimals: {$ref: '#/components/schemas/u8'}
        quantity_decimals: {$ref: '#/components/schemas/u8'}
        initial_price: {$ref: '#/components/schemas/u32'}
        initial_margin_ppm: {$ref: '#/components/schemas/i32'}
        maintenance_margin_ppm: {$ref: '#/components/schemas/i32'}
        maker_fee_ppm: {$ref: '#/components/schemas/i32'}
        taker_fee_ppm: {$ref: '#/components/schemas/i32'}
        liquidation_fee_ppm: {$ref: '#/components/schemas/i32'}
        max_funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        price_band_ppm: {$ref: '#/components/schemas/i32'}
        impact_notional_micros: {$ref: '#/components/schemas/u64'}
        max_open_interest: {$ref: '#/components/schemas/u64'}
        status: {$ref: '#/components/schemas/MarketStatus'}
        oracle_price: {$ref: '#/components/schemas/u32'}
        predicted_funding_rate_ppm: {$ref: '#/components/schemas/i32'}
    MarketList:
      type: object
      additionalProperties: false
      required: [height, markets]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        markets: {type: array, items: {$ref: '#/components/schemas/Market'}}
    BlockEvents:
      type: object
      additionalProperties: false
      required: [height, time_ms, events, proof]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        events: {type: array, items: {$ref: '#/components/schemas/Event'}}
        proof: {oneOf: [{$ref: '#/components/schemas/EventProof'}, {type: 'null'}]}
    EventPage:
      type: object
      additionalProperties: false
      required: [height, market, blocks, next_cursor]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        blocks: {type: array, items: {$ref: '#/components/schemas/BlockEvents'}}
        next_cursor: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
    BlockFills:
      type: object
      additionalProperties: false
      required: [height, time_ms, fills, proof]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        fills: {type: array, items: {$ref: '#/components/schemas/Fill'}}
        proof: {oneOf: [{$ref: '#/components/schemas/EventProof'}, {type: 'null'}]}
    FillPage:
      type: object
      additionalProperties: false
      required: [height, account, blocks, next_cursor]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        account: {$ref: '#/components/schemas/u32'}
        blocks: {type: array, items: {$ref: '#/components/schemas/BlockFills'}}
        next_cursor: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
    HeightSummary:
      type: object
      additionalProperties: false
      required: [height, block_id, state_hash, header]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        block_id: {oneOf: [{$ref: '#/components/schemas/bytes32'}, {type: 'null'}]}
        state_hash: {$ref: '#/components/schemas/bytes32'}
        header: {$ref: '#/components/schemas/ExecutionHeader'}
    BlockRequests:
      type: object
      additionalProperties: false
      required: [height, block, batches]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        block: {$ref: '#/components/schemas/BlockContent'}
        batches: {type: array, items: {$ref: '#/components/schemas/BatchContent'}}
    BlockFinality:
      type: object
      additionalProperties: false
      required: [height, headers, certificate]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        headers: {type: array, items: {$ref: '#/components/schemas/ExecutionHeader'}}
        certificate: {$ref: '#/components/schemas/QuorumCertificate'}
    BlockResults:
      type: object
      additionalProperties: false
      required: [height, pages, receipts, next_cursor]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        pages: {type: array, items: {$ref: '#/components/schemas/bytes'}}
        receipts: {type: array, items: {$ref: '#/components/schemas/Receipt'}}
        next_cursor: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
    ExchangeTotals:
      type: object
      additionalProperties: false
      required: [account_count, resting_order_count, last_order_id, last_trade_id, net_deposits, insurance_fund,
        funding_balance, uncovered_deficit]
      properties:
        account_count: {$ref: '#/components/schemas/u32'}
        resting_order_count: {$ref: '#/components/schemas/u32'}
        last_order_id: {$ref: '#/components/schemas/u64'}
        last_trade_id: {$ref: '#/components/schemas/u64'}
        net_deposits: {$ref: '#/components/schemas/i64'}
        insurance_fund: {$ref: '#/components/schemas/i64'}
        funding_balance: {$ref: '#/components/schemas/i64'}
        uncovered_deficit: {$ref: '#/components/schemas/i64'}
    NodeStatus:
      type: object
      additionalProperties: false
      required: [chain_id, validator, time_ms, committed_height, committed_time_ms, state_hash, accepting_orders,
        refusal, syncing, sync_target_height, sync_progress, recovering, voting, current_height, certified_height,
        locked_height, leader, connected_peer_count, totals, last_commit_age_ms, clock_skew_ms, is_follower,
        missing_height_count]
      properties:
        chain_id: {$ref: '#/components/schemas/bytes32'}
        validator: {$ref: '#/components/schemas/u16'}
        time_ms: {$ref: '#/components/schemas/u64'}
        committed_height: {$ref: '#/components/schemas/u64'}
        committed_time_ms: {$ref: '#/components/schemas/u64'}
        state_hash: {$ref: '#/components/schemas/bytes32'}
        accepting_orders: {type: boolean}
        refusal: {oneOf: [{$ref: '#/components/schemas/ErrorCode'}, {type: 'null'}]}
        syncing: {type: boolean}
        sync_target_height: {$ref: '#/components/schemas/u64'}
        sync_progress: {type: string}
        recovering: {type: boolean}
        voting: {type: boolean}
        current_height: {$ref: '#/components/schemas/u64'}
        certified_height: {$ref: '#/components/schemas/u64'}
        locked_height: {$ref: '#/components/schemas/u64'}
        leader: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        connected_peer_count: {$ref: '#/components/schemas/u32'}
        totals: {$ref: '#/components/schemas/ExchangeTotals'}
        last_commit_age_ms: {oneOf: [{$ref: '#/components/schemas/i64'}, {type: 'null'}]}
        clock_skew_ms: {$ref: '#/components/schemas/i64'}
        is_follower: {type: boolean}
        missing_height_count: {$ref: '#/components/schemas/u64'}
    PipelineBlock:
      type: object
      additionalProperties: false
      required: [height, block_id, parent_id, proposer, time_ms, batch_count, payload_bytes, stage, has_shadow_state,
        commit_latency_us]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        block_id: {$ref: '#/components/schemas/bytes32'}
        parent_id: {$ref: '#/components/schemas/bytes32'}
        proposer: {$ref: '#/components/schemas/u16'}
        time_ms: {$ref: '#/components/schemas/u64'}
        batch_count: {$ref: '#/components/schemas/u64'}
        payload_bytes: {$ref: '#/components/schemas/u64'}
        stage: {$ref: '#/components/schemas/BlockStage'}
        has_shadow_state: {type: boolean}
        commit_latency_us: {oneOf: [{$ref: '#/components/schemas/i64'}, {type: 'null'}]}
    PeerHealth:
      type: object
      additionalProperties: false
      required: [name, is_link_up, round_trip_us, last_committed_proposal, link_state_age_ms, is_demoted]
      properties:
        name: {type: string}
        is_link_up: {oneOf: [{type: boolean}, {type: 'null'}]}
        round_trip_us: {$ref: '#/components/schemas/i64'}
        last_committed_proposal: {$ref: '#/components/schemas/u64'}
        link_state_age_ms: {oneOf: [{$ref: '#/components/schemas/i64'}, {type: 'null'}]}
        is_demoted: {type: boolean}
    LatencySummary:
      type: object
      additionalProperties: false
      required: [sample_count, p50_us, p99_us, window_ms, pending_count, oldest_pending_age_ms]
      properties:
        sample_count: {$ref: '#/components/schemas/u64'}
        p50_us: {$ref: '#/components/schemas/i64'}
        p99_us: {$ref: '#/components/schemas/i64'}
        window_ms: {$ref: '#/components/schemas/i64'}
        pending_count: {$ref: '#/components/schemas/u64'}
        oldest_pending_age_ms: {oneOf: [{$ref: '#/components/schemas/i64'}, {type: 'null'}]}
    ChainRates:
      type: object
      additionalProperties: false
      required: [window_ms, block_count, order_count, trade_count]
      properties:
        window_ms: {$ref: '#/components/schemas/i64'}
        block_count: {$ref: '#/components/schemas/u64'}
        order_count: {$ref: '#/components/schemas/u64'}
        trade_count: {$ref: '#/components/schemas/u64'}
    ViewChange:
      type: object
      additionalProperties: false
      required: [first_height, last_height, time_ms, duration_ms, leader, next_leader]
      properties:
        first_height: {$ref: '#/components/schemas/u64'}
        last_height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        duration_ms: {$ref: '#/components/schemas/u64'}
        leader: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        next_leader: {$ref: '#/components/schemas/u16'}
    Pipeline:
      type: object
      additionalProperties: false
      required: [status, blocks, validators, request_latency, rates, view_changes, discarded_blocks]
      properties:
        status: {$ref: '#/components/schemas/NodeStatus'}
        blocks: {type: array, items: {$ref: '#/components/schemas/PipelineBlock'}}
        validators: {type: array, items: {$ref: '#/components/schemas/PeerHealth'}}
        request_latency: {$ref: '#/components/schemas/LatencySummary'}
        rates: {$ref: '#/components/schemas/ChainRates'}
        view_changes: {type: array, items: {$ref: '#/components/schemas/ViewChange'}}
        discarded_blocks: {type: array, items: {$ref: '#/components/schemas/PipelineBlock'}}
    EquivocationList:
      type: object
      additionalProperties: false
      required: [equivocations]
      properties:
        equivocations: {type: array, items: {$ref: '#/components/schemas/Equivocation'}}
    HealthReport:
      type: object
      additionalProperties: false
      required: [ok, reason, message]
      properties:
        ok: {type: boolean}
        reason: {oneOf: [{type: string}, {type: 'null'}]}
        message: {type: string}
