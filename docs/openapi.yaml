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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
  /v1/proofs/accounts/{key}:
    get:
      operationId: proveAccount
      summary: The proof of an account or of its absence
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: include_orders, in: query, schema: {type: boolean, default: false}}
        - $ref: '#/components/parameters/known_height'
        - $ref: '#/components/parameters/part_index'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200': {$ref: '#/components/responses/State'}
        default: {$ref: '#/components/responses/Refused'}
  /v1/proofs/accounts/{key}/orders/{client_order_id}:
    get:
      operationId: proveClientOrder
      summary: The proof of an open order, by its client order id
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: client_order_id, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - $ref: '#/components/parameters/known_height'
        - $ref: '#/components/parameters/part_index'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200': {$ref: '#/components/responses/State'}
        default: {$ref: '#/components/responses/Refused'}
  /v1/proofs/orders/{order_id}:
    get:
      operationId: proveOrder
      summary: The proof of an open order, by its order id
      parameters:
        - {name: order_id, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - $ref: '#/components/parameters/known_height'
        - $ref: '#/components/parameters/part_index'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200': {$ref: '#/components/responses/State'}
        default: {$ref: '#/components/responses/Refused'}
  /v1/proofs/markets:
    get:
      operationId: proveMarkets
      summary: The proof of each market's prices and status
      parameters:
        - $ref: '#/components/parameters/known_height'
        - $ref: '#/components/parameters/part_index'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200': {$ref: '#/components/responses/State'}
        default: {$ref: '#/components/responses/Refused'}
  /v1/proofs/markets/{market}:
    get:
      operationId: proveMarket
      summary: The proof of one market's prices and status
      parameters:
        - {name: market, in: path, required: true, schema: {$ref: '#/components/schemas/u16'}}
        - $ref: '#/components/parameters/known_height'
        - $ref: '#/components/parameters/part_index'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200': {$ref: '#/components/responses/State'}
        default: {$ref: '#/components/responses/Refused'}
  /v1/proofs/markets/{market}/book:
    get:
      operationId: proveBook
      summary: The proof of a market's best 24 price levels
      parameters:
        - {name: market, in: path, required: true, schema: {$ref: '#/components/schemas/u16'}}
        - $ref: '#/components/parameters/known_height'
        - $ref: '#/components/parameters/part_index'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200': {$ref: '#/components/responses/State'}
        default: {$ref: '#/components/responses/Refused'}
  /v1/proofs/totals:
    get:
      operationId: proveTotals
      summary: The proof of the exchange's totals
      parameters:
        - $ref: '#/components/parameters/known_height'
        - $ref: '#/components/parameters/part_index'
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200': {$ref: '#/components/responses/State'}
        default: {$ref: '#/components/responses/Refused'}
  /v1/markets:
    get:
      operationId: listMarkets
      summary: Each market's parameters and mark price
      parameters:
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/FillPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/markets/{market}/candles:
    get:
      operationId: listCandles
      summary: The candles of the last `limit` intervals of a range, ascending
      parameters:
        - {name: market, in: path, required: true, schema: {$ref: '#/components/schemas/u16'}}
        - {name: interval, in: query, schema: {$ref: '#/components/schemas/CandleInterval'}}
        - {name: start_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: end_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: cursor, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 500}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/CandlePage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/tickers:
    get:
      operationId: listTickers
      summary: Each market's prices and 24-hour figures
      parameters:
        - {name: market, in: query, schema: {$ref: '#/components/schemas/u16'}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/TickerList'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}/ledger:
    get:
      operationId: listLedgerEntries
      summary: A page of the changes of an account's collateral, the latest first
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: market, in: query, schema: {$ref: '#/components/schemas/u16'}}
        - {name: start_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: end_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/LedgerPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}/funding:
    get:
      operationId: listFundingPayments
      summary: A page of an account's funding by position and interval, the latest first
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: market, in: query, schema: {$ref: '#/components/schemas/u16'}}
        - {name: start_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: end_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/FundingPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}/order-history:
    get:
      operationId: listOrderHistory
      summary: A page of an account's open and closed orders, the latest first
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: market, in: query, schema: {$ref: '#/components/schemas/u16'}}
        - {name: start_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: end_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/OrderHistoryPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/accounts/{key}/trigger-history:
    get:
      operationId: listTriggerHistory
      summary: A page of an account's fired and cancelled trigger orders, the latest first
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: '#/components/schemas/bytes32'}}
        - {name: client_order_id, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: market, in: query, schema: {$ref: '#/components/schemas/u16'}}
        - {name: start_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: end_ms, in: query, schema: {$ref: '#/components/schemas/u64'}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/TriggerHistoryPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/account-ids/{id}:
    get:
      operationId: getAccountOwner
      summary: The owner key of an account id
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: '#/components/schemas/u32'}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/AccountOwner'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/blocks/{height}/requests/{request_id}:
    get:
      operationId: getBlockRequest
      summary: The body of one request of a block
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - {name: request_id, in: path, required: true, schema: {$ref: '#/components/schemas/bytes24'}}
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockRequest'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/orders/{order_id}:
    get:
      operationId: getOrder
      summary: An open or closed order, by its order id
      parameters:
        - {name: order_id, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - {name: proofs, in: query, schema: {type: boolean, default: false}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - {name: or_next, in: query, schema: {type: boolean, default: false}}
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
        - {name: or_next, in: query, schema: {type: boolean, default: false}}
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - $ref: '#/components/parameters/format'
        - {name: cursor, in: query, schema: {$ref: '#/components/schemas/u32'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockResults'}}
            application/octet-stream: {}
        default: {$ref: '#/components/responses/Refused'}
  /v1/blocks/{height}/headers:
    get:
      operationId: getBlockHeaders
      summary: The header of the last block at or below the height, and its retained predecessors
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 4096, default: 4096}}
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/BlockHeaders'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/blocks/{height}/finality:
    get:
      operationId: getBlockFinality
      summary: The proof that a block is committed
      parameters:
        - {name: or_next, in: query, schema: {type: boolean, default: false}}
        - {name: height, in: path, required: true, schema: {$ref: '#/components/schemas/u64'}}
        - $ref: '#/components/parameters/format'
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
      parameters:
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
      parameters:
        - $ref: '#/components/parameters/min_height'
        - $ref: '#/components/parameters/latest'
        - $ref: '#/components/parameters/allow_stalled'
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
  /v1/epochs:
    get:
      operationId: listEpochs
      summary: The current validators, and the proofs that end the epoch `from` and later ones
      parameters:
        - {name: from, in: query, schema: {$ref: '#/components/schemas/u64'}}
      responses:
        '200':
          description: Success
          content:
            application/json: {schema: {$ref: '#/components/schemas/EpochPage'}}
        default: {$ref: '#/components/responses/Refused'}
  /v1/changes:
    post:
      operationId: submitChange
      summary: Submit a signed change of the chain's configuration
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SignedChange'}}}
      responses:
        '202':
          description: The change is valid, and waits for a closing block
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [change_id]
                properties:
                  change_id: {$ref: '#/components/schemas/bytes32'}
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
  parameters:
    min_height: {name: min_height, in: query, schema: {$ref: '#/components/schemas/u64'}}
    latest: {name: latest, in: query, schema: {type: boolean, default: false}}
    allow_stalled: {name: allow_stalled, in: query, schema: {type: boolean, default: false}}
    known_height: {name: known_height, in: query, schema: {$ref: '#/components/schemas/u64'}}
    part_index: {name: part_index, in: query, schema: {$ref: '#/components/schemas/u32'}}
    format: {name: format, in: query, schema: {enum: [json, binary], default: json}}
  responses:
    State:
      description: One part of a state proof
      content:
        application/json: {schema: {$ref: '#/components/schemas/StateFrame'}}
        application/octet-stream: {}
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
    TriggerKind:
      enum: [stop_loss, take_profit]
    TimeInForce:
      enum: [good_till_cancel, immediate_or_cancel, fill_or_kill, post_only]
    CancelReason:
      enum: [requested, replaced, cancel_all, expired, self_trade, reduce_only, liquidation, insufficient_margin,
        price_outside_band, market_stale, match_limit, below_min_notional, open_interest_limit, trade_key_loss_limit,
        order_limit, entry_ended, exit_fired, market_delisted]
    FillKind:
      enum: [trade, liquidation, deleverage]
    MarketStatus:
      enum: [active, stale, mark_lagging, disputed, halted, delisted]
    RejectReason:
      enum: [too_many_actions, unknown_account, unauthorized, rate_limited, unknown_market, invalid_price,
        invalid_quantity, invalid_time, invalid_amount, duplicate_client_order_id, already_cancelled,
        cancel_all_in_progress, unknown_order, post_only_would_cross, fill_or_kill_unfilled, reduce_only_would_increase,
        insufficient_margin, account_order_limit, exchange_order_limit, open_interest_limit, account_limit,
        trade_key_limit, duplicate_trade_key, unknown_trade_key, self_transfer, too_many_prices, position_limit,
        market_stale, price_outside_band, duplicate_deposit, withdrawals_suspended, deposit_below_entry_fee,
        below_min_notional, invalid_recipient, unknown_recipient, invalid_destination, invalid_slippage, invalid_exits,
        trigger_price_reached, trigger_order_limit, is_trigger_order, market_halted, market_delisted,
        has_open_orders]
    ErrorCode:
      enum: [no_quorum, consensus_stalled, recovering, syncing, disk_full, overloaded, rate_limited, malformed,
        too_large, invalid_signature, expiry_too_soon, expiry_too_late, unknown_account, not_found, history_unavailable,
        slow_reader, too_many_subscriptions, clock_skew, superseded]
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
        - $ref: '#/components/schemas/Sequence'
        - $ref: '#/components/schemas/SetTradeKeyLossLimit'
        - $ref: '#/components/schemas/TransferToExistingAccount'
        - $ref: '#/components/schemas/WithdrawTo'
        - $ref: '#/components/schemas/PlaceTriggerOrder'
        - $ref: '#/components/schemas/PlaceBracketOrder'
        - $ref: '#/components/schemas/CancelTriggerOrder'
        - $ref: '#/components/schemas/SetLeverageLimit'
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
        - $ref: '#/components/schemas/SessionAdvanced'
        - $ref: '#/components/schemas/MarketStreamAdvanced'
        - $ref: '#/components/schemas/TradeKeyLossLimitSet'
        - $ref: '#/components/schemas/WithdrawalRecorded'
        - $ref: '#/components/schemas/DepositRecorded'
        - $ref: '#/components/schemas/TriggerOrderPlaced'
        - $ref: '#/components/schemas/TriggerOrderResized'
        - $ref: '#/components/schemas/TriggerOrderCancelled'
        - $ref: '#/components/schemas/TriggerOrderFired'
        - $ref: '#/components/schemas/DepositApproved'
        - $ref: '#/components/schemas/LeverageLimitSet'
    Stream:
      oneOf:
        - $ref: '#/components/schemas/AccountStream'
        - $ref: '#/components/schemas/BookStream'
        - $ref: '#/components/schemas/TradeStream'
        - $ref: '#/components/schemas/PriceStream'
        - $ref: '#/components/schemas/StateStream'
        - $ref: '#/components/schemas/CandleStream'
        - $ref: '#/components/schemas/BlockStream'
        - $ref: '#/components/schemas/WithdrawalStream'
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
        - $ref: '#/components/schemas/StateFrame'
        - $ref: '#/components/schemas/CandleFrame'
        - $ref: '#/components/schemas/SkippedFrame'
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
    WithdrawTo:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: withdraw_to}
        amount: {$ref: '#/components/schemas/i64'}
        destination: {$ref: '#/components/schemas/bytes'}
    PlaceTriggerOrder:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: place_trigger_order}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        kind: {$ref: '#/components/schemas/TriggerKind'}
        trigger_price: {$ref: '#/components/schemas/u32'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        quantity: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        limit_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        max_slippage_ppm: {$ref: '#/components/schemas/u32'}
        is_reduce_only: {type: boolean}
    CancelTriggerOrder:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: cancel_trigger_order}
        client_order_id: {$ref: '#/components/schemas/u64'}
    ExitOrder:
      type: object
      additionalProperties: false
      properties:
        kind: {$ref: '#/components/schemas/TriggerKind'}
        trigger_price: {$ref: '#/components/schemas/u32'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        limit_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        max_slippage_ppm: {$ref: '#/components/schemas/u32'}
    PlaceBracketOrder:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: place_bracket_order}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        quantity: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        exits: {type: array, items: {$ref: '#/components/schemas/ExitOrder'}}
        time_in_force: {$ref: '#/components/schemas/TimeInForce'}
        good_till_ms: {$ref: '#/components/schemas/u64'}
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
    SetTradeKeyLossLimit:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: set_trade_key_loss_limit}
        loss_limit_ppm: {$ref: '#/components/schemas/u32'}
    SetLeverageLimit:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: set_leverage_limit}
        market: {$ref: '#/components/schemas/u16'}
        max_leverage: {$ref: '#/components/schemas/u16'}
    TransferToExistingAccount:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: transfer_to_existing_account}
        recipient: {$ref: '#/components/schemas/bytes32'}
        amount: {$ref: '#/components/schemas/i64'}
    Sequence:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: sequence}
        number: {$ref: '#/components/schemas/u64'}
        after: {$ref: '#/components/schemas/u64'}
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
    TradeKeyLossLimitSet:
      type: object
      additionalProperties: false
      required: [type, account, action_index, loss_limit_ppm]
      properties:
        type: {const: trade_key_loss_limit_set}
        account: {$ref: '#/components/schemas/AccountStamp'}
        action_index: {$ref: '#/components/schemas/u16'}
        loss_limit_ppm: {$ref: '#/components/schemas/u32'}
    LeverageLimitSet:
      type: object
      additionalProperties: false
      required: [type, account, action_index, market, max_leverage]
      properties:
        type: {const: leverage_limit_set}
        account: {$ref: '#/components/schemas/AccountStamp'}
        action_index: {$ref: '#/components/schemas/u16'}
        market: {$ref: '#/components/schemas/u16'}
        max_leverage: {$ref: '#/components/schemas/u16'}
    WithdrawalRecorded:
      type: object
      additionalProperties: false
      required: [type, withdrawal_id, owner, destination, amount, account_id, account_sequence]
      properties:
        type: {const: withdrawal_recorded}
        withdrawal_id: {$ref: '#/components/schemas/u64'}
        owner: {$ref: '#/components/schemas/bytes32'}
        destination: {$ref: '#/components/schemas/bytes'}
        amount: {$ref: '#/components/schemas/i64'}
        account_id: {$ref: '#/components/schemas/u32'}
        account_sequence: {$ref: '#/components/schemas/u64'}
    DepositRecorded:
      type: object
      additionalProperties: false
      required: [type, deposit_id, owner, amount, account_id, account_sequence]
      properties:
        type: {const: deposit_recorded}
        deposit_id: {$ref: '#/components/schemas/u64'}
        owner: {$ref: '#/components/schemas/bytes32'}
        amount: {$ref: '#/components/schemas/i64'}
        account_id: {$ref: '#/components/schemas/u32'}
        account_sequence: {$ref: '#/components/schemas/u64'}
    TriggerOrderInfo:
      type: object
      additionalProperties: false
      required: [trigger_id, client_order_id, market, side, kind, trigger_price, quantity, limit_price,
        max_slippage_ppm, is_reduce_only, entry_client_order_id]
      properties:
        trigger_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        kind: {$ref: '#/components/schemas/TriggerKind'}
        trigger_price: {$ref: '#/components/schemas/u32'}
        quantity: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        limit_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        max_slippage_ppm: {$ref: '#/components/schemas/u32'}
        is_reduce_only: {type: boolean}
        entry_client_order_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
    TriggerOrderPlaced:
      type: object
      additionalProperties: false
      required: [type, account, action_index, order]
      properties:
        type: {const: trigger_order_placed}
        account: {$ref: '#/components/schemas/AccountStamp'}
        action_index: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        order: {$ref: '#/components/schemas/TriggerOrderInfo'}
    TriggerOrderResized:
      type: object
      additionalProperties: false
      required: [type, account, order]
      properties:
        type: {const: trigger_order_resized}
        account: {$ref: '#/components/schemas/AccountStamp'}
        order: {$ref: '#/components/schemas/TriggerOrderInfo'}
    TriggerOrderCancelled:
      type: object
      additionalProperties: false
      required: [type, account, action_index, order, reason]
      properties:
        type: {const: trigger_order_cancelled}
        account: {$ref: '#/components/schemas/AccountStamp'}
        action_index: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        order: {$ref: '#/components/schemas/TriggerOrderInfo'}
        reason: {$ref: '#/components/schemas/CancelReason'}
    TriggerOrderFired:
      type: object
      additionalProperties: false
      required: [type, account, order, mark_price, rejection]
      properties:
        type: {const: trigger_order_fired}
        account: {$ref: '#/components/schemas/AccountStamp'}
        order: {$ref: '#/components/schemas/TriggerOrderInfo'}
        mark_price: {$ref: '#/components/schemas/u32'}
        rejection: {oneOf: [{$ref: '#/components/schemas/RejectReason'}, {type: 'null'}]}
    DepositApproved:
      type: object
      additionalProperties: false
      required: [type, action_index, deposit_id, approval_count]
      properties:
        type: {const: deposit_approved}
        action_index: {$ref: '#/components/schemas/u16'}
        deposit_id: {$ref: '#/components/schemas/u64'}
        approval_count: {$ref: '#/components/schemas/u8'}
    MarketStatusChanged:
      type: object
      additionalProperties: false
      required: [type, market, status, oracle_price]
      properties:
        type: {const: market_status_changed}
        market: {$ref: '#/components/schemas/u16'}
        status: {$ref: '#/components/schemas/MarketStatus'}
        oracle_price: {$ref: '#/components/schemas/u32'}
    SessionAdvanced:
      type: object
      additionalProperties: false
      required: [type, previous_number]
      properties:
        type: {const: session_advanced}
        previous_number: {$ref: '#/components/schemas/u64'}
    MarketStreamAdvanced:
      type: object
      additionalProperties: false
      required: [type, kind, market, event_count, previous_height]
      properties:
        type: {const: market_stream_advanced}
        kind: {enum: [trades, prices]}
        market: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        event_count: {$ref: '#/components/schemas/u32'}
        previous_height: {$ref: '#/components/schemas/u64'}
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
      required: [rules_version, height, time_ms, proposer, parent_height, parent_id, batches, successor, self_demotion_term_count, epoch_end]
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
        epoch_end: {oneOf: [{$ref: '#/components/schemas/EpochEnd'}, {type: 'null'}]}
    UpdateValidator:
      type: object
      additionalProperties: false
      required: [type, index]
      properties:
        type: {const: update_validator}
        index: {$ref: '#/components/schemas/u16'}
        name: {type: [string, 'null']}
        public_key: {oneOf: [{$ref: '#/components/schemas/bytes32'}, {type: 'null'}]}
        operator_key: {oneOf: [{$ref: '#/components/schemas/bytes32'}, {type: 'null'}]}
        address: {type: [string, 'null']}
    MarketUpdate:
      type: object
      additionalProperties: false
      required: [symbol]
      properties:
        symbol: {type: string}
        is_halted: {type: [boolean, 'null']}
        delisting_time_ms: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        initial_margin_ppm: {oneOf: [{$ref: '#/components/schemas/i32'}, {type: 'null'}]}
        maintenance_margin_ppm: {oneOf: [{$ref: '#/components/schemas/i32'}, {type: 'null'}]}
        maker_fee_ppm: {oneOf: [{$ref: '#/components/schemas/i32'}, {type: 'null'}]}
        taker_fee_ppm: {oneOf: [{$ref: '#/components/schemas/i32'}, {type: 'null'}]}
        liquidation_fee_ppm: {oneOf: [{$ref: '#/components/schemas/i32'}, {type: 'null'}]}
        max_funding_rate_ppm: {oneOf: [{$ref: '#/components/schemas/i32'}, {type: 'null'}]}
        price_band_ppm: {oneOf: [{$ref: '#/components/schemas/i32'}, {type: 'null'}]}
        impact_notional_micros: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        max_open_interest: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        oracle_tolerance_ppm: {oneOf: [{$ref: '#/components/schemas/i32'}, {type: 'null'}]}
    UpdateExchange:
      type: object
      additionalProperties: false
      required: [type, add_markets, update_markets, add_oracle_keys, remove_oracle_keys, add_bridge_keys,
        remove_bridge_keys]
      properties:
        type: {const: update_exchange}
        add_markets: {type: array, items: {$ref: '#/components/schemas/MarketConfig'}}
        update_markets: {type: array, items: {$ref: '#/components/schemas/MarketUpdate'}}
        add_oracle_keys: {type: array, items: {$ref: '#/components/schemas/bytes32'}}
        remove_oracle_keys: {type: array, items: {$ref: '#/components/schemas/bytes32'}}
        add_bridge_keys: {type: array, items: {$ref: '#/components/schemas/bytes32'}}
        remove_bridge_keys: {type: array, items: {$ref: '#/components/schemas/bytes32'}}
        bridge_threshold: {oneOf: [{$ref: '#/components/schemas/u8'}, {type: 'null'}]}
        deposit_id_floor: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
    ActivateRules:
      type: object
      additionalProperties: false
      required: [type, rules_version, min_signal_count]
      properties:
        type: {const: activate_rules}
        rules_version: {$ref: '#/components/schemas/u32'}
        min_signal_count: {$ref: '#/components/schemas/u16'}
    ChangeOperation:
      oneOf:
        - {$ref: '#/components/schemas/UpdateValidator'}
        - {$ref: '#/components/schemas/UpdateExchange'}
        - {$ref: '#/components/schemas/ActivateRules'}
    Change:
      type: object
      additionalProperties: false
      required: [sequence, deadline_ms, operations]
      properties:
        sole_operator: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        sequence: {$ref: '#/components/schemas/u64'}
        deadline_ms: {$ref: '#/components/schemas/u64'}
        operations: {type: array, items: {$ref: '#/components/schemas/ChangeOperation'}}
    ChangeSignature:
      type: object
      additionalProperties: false
      required: [public_key, signature]
      properties:
        public_key: {$ref: '#/components/schemas/bytes32'}
        signature: {$ref: '#/components/schemas/bytes64'}
    SignedChange:
      type: object
      additionalProperties: false
      required: [change, signatures]
      properties:
        change: {$ref: '#/components/schemas/Change'}
        signatures: {type: array, items: {$ref: '#/components/schemas/ChangeSignature'}}
    EpochValidator:
      type: object
      additionalProperties: false
      required: [index, name, public_key, operator_key, address, next_sequence]
      properties:
        index: {$ref: '#/components/schemas/u16'}
        name: {type: string}
        public_key: {$ref: '#/components/schemas/bytes32'}
        operator_key: {$ref: '#/components/schemas/bytes32'}
        address: {type: [string, 'null']}
        next_sequence: {$ref: '#/components/schemas/u64'}
    EpochProof:
      type: object
      additionalProperties: false
      required: [block, certificate]
      properties:
        block: {$ref: '#/components/schemas/BlockContent'}
        certificate: {$ref: '#/components/schemas/QuorumCertificate'}
    EpochPage:
      type: object
      additionalProperties: false
      required: [epoch, epoch_id, root_height, next_sequence, rules_version, signal_count, validators, from, proofs, encoded_blocks,
        history_id]
      properties:
        epoch: {$ref: '#/components/schemas/u64'}
        epoch_id: {$ref: '#/components/schemas/bytes32'}
        root_height: {$ref: '#/components/schemas/u64'}
        next_sequence: {$ref: '#/components/schemas/u64'}
        rules_version: {$ref: '#/components/schemas/u32'}
        signal_count: {$ref: '#/components/schemas/u16'}
        validators: {type: array, items: {$ref: '#/components/schemas/EpochValidator'}}
        from: {$ref: '#/components/schemas/u64'}
        proofs: {type: array, items: {$ref: '#/components/schemas/EpochProof'}}
        encoded_blocks: {type: array, items: {$ref: '#/components/schemas/bytes'}}
        history_id: {$ref: '#/components/schemas/bytes32'}
    EpochEnd:
      type: object
      additionalProperties: false
      required: [signed_change, demotions]
      properties:
        signed_change: {$ref: '#/components/schemas/SignedChange'}
        demotions: {type: array, items: {$ref: '#/components/schemas/Demotion'}}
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
        height: {$ref: '#/components/schemas/u64', description: Only over HTTP.}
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
        height: {$ref: '#/components/schemas/u64', description: Only over HTTP.}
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
    SkippedFrame:
      type: object
      additionalProperties: false
      required: [type, status, request_ids]
      properties:
        type: {const: skipped}
        status: {const: pending}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
    ExpiredFrame:
      type: object
      additionalProperties: false
      required: [type, status, request_ids]
      properties:
        type: {const: expired}
        status: {const: expired}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
        height: {$ref: '#/components/schemas/u64', description: Only over HTTP.}
    UnknownFrame:
      type: object
      additionalProperties: false
      required: [type, status, request_ids]
      properties:
        type: {const: unknown}
        status: {const: unknown}
        request_ids: {type: array, items: {$ref: '#/components/schemas/bytes24'}}
        height: {$ref: '#/components/schemas/u64', description: Only over HTTP.}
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
    StateQuery:
      oneOf:
        - $ref: '#/components/schemas/AccountQuery'
        - $ref: '#/components/schemas/OrderQuery'
        - $ref: '#/components/schemas/ClientOrderQuery'
        - $ref: '#/components/schemas/MarketQuery'
        - $ref: '#/components/schemas/BookQuery'
        - $ref: '#/components/schemas/TotalsQuery'
    AccountQuery:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: account}
        key: {$ref: '#/components/schemas/bytes32'}
        include_orders: {type: boolean}
    OrderQuery:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: order}
        order_id: {$ref: '#/components/schemas/u64'}
    ClientOrderQuery:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: client_order}
        key: {$ref: '#/components/schemas/bytes32'}
        client_order_id: {$ref: '#/components/schemas/u64'}
    MarketQuery:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: markets}
        market: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
    BookQuery:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: book}
        market: {$ref: '#/components/schemas/u16'}
    TotalsQuery:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: totals}
    StateStream:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: state}
        query: {$ref: '#/components/schemas/StateQuery'}
        interval_ms: {$ref: '#/components/schemas/u32'}
    StatePage:
      type: object
      additionalProperties: false
      required: [index, data]
      properties:
        index: {$ref: '#/components/schemas/u32'}
        data: {$ref: '#/components/schemas/bytes'}
    Multiproof:
      type: object
      additionalProperties: false
      required: [pages, sibling_masks, sibling_digests]
      properties:
        pages: {type: array, items: {$ref: '#/components/schemas/StatePage'}}
        sibling_masks: {$ref: '#/components/schemas/bytes'}
        sibling_digests: {$ref: '#/components/schemas/bytes'}
    StateProof:
      type: object
      additionalProperties: false
      required: [part_index, part_count, multiproof]
      properties:
        part_index: {$ref: '#/components/schemas/u32'}
        part_count: {$ref: '#/components/schemas/u32'}
        multiproof: {$ref: '#/components/schemas/Multiproof'}
    StateFrame:
      type: object
      additionalProperties: false
      required: [type, height, time_ms, query, finality, proof]
      properties:
        type: {const: state}
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        query: {$ref: '#/components/schemas/StateQuery'}
        finality: {$ref: '#/components/schemas/FinalityProof'}
        proof: {$ref: '#/components/schemas/StateProof'}
    GenesisValidator:
      type: object
      additionalProperties: false
      required: [name, public_key]
      properties:
        name: {type: string}
        public_key: {$ref: '#/components/schemas/bytes32'}
        operator_key: {oneOf: [{$ref: '#/components/schemas/bytes32'}, {type: 'null'}]}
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
        oracle_tolerance_ppm: {$ref: '#/components/schemas/i32'}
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
        max_sessions: {$ref: '#/components/schemas/u32'}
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
    Bridge:
      type: object
      additionalProperties: false
      required: [keys, threshold]
      properties:
        keys: {type: array, items: {$ref: '#/components/schemas/bytes32'}}
        threshold: {$ref: '#/components/schemas/u8'}
    ExchangeConfig:
      type: object
      additionalProperties: false
      required: [collateral_decimals, markets, bridge_key, oracle_keys, max_oracle_age_ms, funding_interval_ms,
        initial_insurance_fund, limits]
      properties:
        collateral_decimals: {$ref: '#/components/schemas/u8'}
        markets: {type: array, items: {$ref: '#/components/schemas/MarketConfig'}}
        bridge_key: {$ref: '#/components/schemas/bytes32'}
        bridge: {oneOf: [{$ref: '#/components/schemas/Bridge'}, {type: 'null'}]}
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
        is_verified: {const: false}
    ClosedOrder:
      type: object
      additionalProperties: false
      required: [height, status, account, order_id, client_order_id, market, side, price, filled_quantity,
        resting_quantity, cancelled_quantity, cancel_reason, next_order_id, closed_height, closed_time_ms, proof,
        filled_notional, average_fill_price]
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
        cancelled_quantity: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        cancel_reason: {oneOf: [{$ref: '#/components/schemas/CancelReason'}, {type: 'null'}]}
        next_order_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        closed_height: {$ref: '#/components/schemas/u64'}
        closed_time_ms: {$ref: '#/components/schemas/u64'}
        proof: {oneOf: [{$ref: '#/components/schemas/EventProof'}, {type: 'null'}]}
        filled_notional: {oneOf: [{$ref: '#/components/schemas/i64'}, {type: 'null'}]}
        average_fill_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        is_verified: {const: false}
    Order:
      oneOf:
        - $ref: '#/components/schemas/OpenOrder'
        - $ref: '#/components/schemas/ClosedOrder'
    Account:
      type: object
      additionalProperties: false
      required: [height, id, owner, collateral, equity, initial_margin, maintenance_margin, order_margin,
        open_order_count, cancel_all_deadline_ms, last_sequence, last_fill_height, positions, trade_keys,
        remaining_allowance, allowance_capacity, allowance_per_minute, withdrawable_amount, trade_key_loss_limit_ppm,
        trade_key_loss_budget, trigger_orders, subaccounts, leverage_limits]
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
        withdrawable_amount: {$ref: '#/components/schemas/i64'}
        trade_key_loss_limit_ppm: {$ref: '#/components/schemas/u32'}
        trade_key_loss_budget: {$ref: '#/components/schemas/i64'}
        trigger_orders: {type: array, items: {$ref: '#/components/schemas/TriggerOrderInfo'}}
        subaccounts: {type: array, items: {$ref: '#/components/schemas/u16'}}
        leverage_limits:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [market, max_leverage]
            properties:
              market: {$ref: '#/components/schemas/u16'}
              max_leverage: {$ref: '#/components/schemas/u16'}
        is_verified: {const: false}
    PositionList:
      type: object
      additionalProperties: false
      required: [height, positions]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        positions: {type: array, items: {$ref: '#/components/schemas/PositionInfo'}}
        is_verified: {const: false}
    OrderPage:
      type: object
      additionalProperties: false
      required: [height, orders, next_cursor]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        orders: {type: array, items: {$ref: '#/components/schemas/OrderInfo'}}
        next_cursor: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        is_verified: {const: false}
    Book:
      type: object
      additionalProperties: false
      required: [height, bids, asks]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        bids: {type: array, items: {$ref: '#/components/schemas/BookLevel'}}
        asks: {type: array, items: {$ref: '#/components/schemas/BookLevel'}}
        is_verified: {const: false}
    Market:
      type: object
      additionalProperties: false
      required: [market, mark_price, is_stale, funding_rate_ppm, funding_index, open_interest, symbol, price_decimals,
        quantity_decimals, initial_price, initial_margin_ppm, maintenance_margin_ppm, maker_fee_ppm, taker_fee_ppm,
        liquidation_fee_ppm, max_funding_rate_ppm, price_band_ppm, impact_notional_micros, max_open_interest, status,
        oracle_price, predicted_funding_rate_ppm, delisting_time_ms]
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
        oracle_tolerance_ppm: {$ref: '#/components/schemas/i32'}
        max_open_interest: {$ref: '#/components/schemas/u64'}
        status: {$ref: '#/components/schemas/MarketStatus'}
        oracle_price: {$ref: '#/components/schemas/u32'}
        predicted_funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        delisting_time_ms: {$ref: '#/components/schemas/u64'}
    MarketAtHeight:
      type: object
      additionalProperties: false
      required: [height, market, mark_price, is_stale, funding_rate_ppm, funding_index, open_interest, symbol,
        price_decimals, quantity_decimals, initial_price, initial_margin_ppm, maintenance_margin_ppm, maker_fee_ppm,
        taker_fee_ppm, liquidation_fee_ppm, max_funding_rate_ppm, price_band_ppm, impact_notional_micros,
        max_open_interest, status, oracle_price, predicted_funding_rate_ppm, delisting_time_ms]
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
        oracle_tolerance_ppm: {$ref: '#/components/schemas/i32'}
        max_open_interest: {$ref: '#/components/schemas/u64'}
        status: {$ref: '#/components/schemas/MarketStatus'}
        oracle_price: {$ref: '#/components/schemas/u32'}
        predicted_funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        delisting_time_ms: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
    MarketList:
      type: object
      additionalProperties: false
      required: [height, markets]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        markets: {type: array, items: {$ref: '#/components/schemas/Market'}}
        is_verified: {const: false}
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
        is_verified: {const: false}
    BlockFills:
      type: object
      additionalProperties: false
      required: [height, time_ms, fill_count, fills, proof]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        fill_count: {$ref: '#/components/schemas/u32'}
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
        is_verified: {const: false}
    CandleInterval:
      enum: [1m, 3m, 5m, 15m, 30m, 1h, 2h, 4h, 6h, 8h, 12h, 1d]
    LedgerKind:
      enum: [deposit, withdrawal, transfer, realized_profit, trading_fee, funding, liquidation_fee, insurance_payment,
        entry_fee, insurance_contribution]
    Candle:
      type: object
      additionalProperties: false
      required: [open_time_ms, open, high, low, close, volume, notional, trade_count]
      properties:
        open_time_ms: {$ref: '#/components/schemas/u64'}
        open: {$ref: '#/components/schemas/u32'}
        high: {$ref: '#/components/schemas/u32'}
        low: {$ref: '#/components/schemas/u32'}
        close: {$ref: '#/components/schemas/u32'}
        volume: {$ref: '#/components/schemas/u64'}
        notional: {$ref: '#/components/schemas/i64'}
        trade_count: {$ref: '#/components/schemas/u64'}
    CandleStream:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: candles}
        market: {$ref: '#/components/schemas/u16'}
        interval: {$ref: '#/components/schemas/CandleInterval'}
    BlockStream:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: blocks}
    WithdrawalStream:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: {const: withdrawals}
    CandleFrame:
      type: object
      additionalProperties: false
      required: [type, height, is_verified, stream, time_ms, is_complete, candles]
      properties:
        type: {const: candles}
        height: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
        stream: {$ref: '#/components/schemas/Stream'}
        time_ms: {$ref: '#/components/schemas/u64'}
        is_complete: {type: boolean}
        candles: {type: array, items: {$ref: '#/components/schemas/Candle'}}
    CandlePage:
      type: object
      additionalProperties: false
      required: [height, is_verified, market, interval, is_complete, candles, next_cursor]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
        market: {$ref: '#/components/schemas/u16'}
        interval: {$ref: '#/components/schemas/CandleInterval'}
        is_complete: {type: boolean}
        candles: {type: array, items: {$ref: '#/components/schemas/Candle'}}
        next_cursor: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
    Ticker:
      type: object
      additionalProperties: false
      required: [market, symbol, status, last_price, best_bid, best_ask, mark_price, oracle_price, open_24h, high_24h,
        low_24h, volume_24h, notional_24h, trade_count_24h, open_interest, funding_rate_ppm, predicted_funding_rate_ppm,
        next_funding_time_ms]
      properties:
        market: {$ref: '#/components/schemas/u16'}
        symbol: {type: string}
        status: {$ref: '#/components/schemas/MarketStatus'}
        last_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        best_bid: {oneOf: [{$ref: '#/components/schemas/BookLevel'}, {type: 'null'}]}
        best_ask: {oneOf: [{$ref: '#/components/schemas/BookLevel'}, {type: 'null'}]}
        mark_price: {$ref: '#/components/schemas/u32'}
        oracle_price: {$ref: '#/components/schemas/u32'}
        open_24h: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        high_24h: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        low_24h: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        volume_24h: {$ref: '#/components/schemas/u64'}
        notional_24h: {$ref: '#/components/schemas/u64'}
        trade_count_24h: {$ref: '#/components/schemas/u64'}
        open_interest: {$ref: '#/components/schemas/u64'}
        funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        predicted_funding_rate_ppm: {$ref: '#/components/schemas/i32'}
        next_funding_time_ms: {$ref: '#/components/schemas/u64'}
    TickerList:
      type: object
      additionalProperties: false
      required: [height, is_verified, trade_height, start_ms, is_complete, tickers]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
        trade_height: {$ref: '#/components/schemas/u64'}
        start_ms: {$ref: '#/components/schemas/u64'}
        is_complete: {type: boolean}
        tickers: {type: array, items: {$ref: '#/components/schemas/Ticker'}}
    LedgerEntry:
      type: object
      additionalProperties: false
      required: [height, time_ms, sequence, kind, amount, market, trade_id, counterparty, deposit_id, withdrawal_id,
        destination]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        sequence: {$ref: '#/components/schemas/u64'}
        kind: {$ref: '#/components/schemas/LedgerKind'}
        amount: {$ref: '#/components/schemas/i64'}
        market: {oneOf: [{$ref: '#/components/schemas/u16'}, {type: 'null'}]}
        trade_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        counterparty: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        deposit_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        withdrawal_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        destination: {oneOf: [{$ref: '#/components/schemas/bytes'}, {type: 'null'}]}
    LedgerPage:
      type: object
      additionalProperties: false
      required: [height, is_verified, account, next_cursor, entries]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
        account: {$ref: '#/components/schemas/u32'}
        next_cursor: {oneOf: [{type: string}, {type: 'null'}]}
        entries: {type: array, items: {$ref: '#/components/schemas/LedgerEntry'}}
    FundingPayment:
      type: object
      additionalProperties: false
      required: [height, time_ms, market, position, rate_ppm, amount]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        position: {$ref: '#/components/schemas/i64'}
        rate_ppm: {$ref: '#/components/schemas/i32'}
        amount: {$ref: '#/components/schemas/i64'}
    FundingPage:
      type: object
      additionalProperties: false
      required: [height, is_verified, account, next_cursor, payments]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
        account: {$ref: '#/components/schemas/u32'}
        next_cursor: {oneOf: [{type: string}, {type: 'null'}]}
        payments: {type: array, items: {$ref: '#/components/schemas/FundingPayment'}}
    OrderRecord:
      type: object
      additionalProperties: false
      required: [order_id, client_order_id, market, side, price, original_quantity, time_in_force, is_reduce_only,
        created_height, created_time_ms, previous_order_id, status, filled_quantity, resting_quantity, cancelled_quantity,
        filled_notional, average_fill_price, cancel_reason, next_order_id, closed_time_ms, trigger]
      properties:
        order_id: {$ref: '#/components/schemas/u64'}
        client_order_id: {$ref: '#/components/schemas/u64'}
        market: {$ref: '#/components/schemas/u16'}
        side: {$ref: '#/components/schemas/Side'}
        price: {$ref: '#/components/schemas/u32'}
        original_quantity: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        time_in_force: {oneOf: [{$ref: '#/components/schemas/TimeInForce'}, {type: 'null'}]}
        is_reduce_only: {oneOf: [{type: boolean}, {type: 'null'}]}
        created_height: {$ref: '#/components/schemas/u64'}
        created_time_ms: {$ref: '#/components/schemas/u64'}
        previous_order_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        status: {enum: [open, filled, cancelled, replaced]}
        filled_quantity: {$ref: '#/components/schemas/u64'}
        resting_quantity: {$ref: '#/components/schemas/u64'}
        cancelled_quantity: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        filled_notional: {oneOf: [{$ref: '#/components/schemas/i64'}, {type: 'null'}]}
        average_fill_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        cancel_reason: {oneOf: [{$ref: '#/components/schemas/CancelReason'}, {type: 'null'}]}
        next_order_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        closed_time_ms: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        trigger: {oneOf: [{$ref: '#/components/schemas/TriggerOrderInfo'}, {type: 'null'}]}
    TriggerRecord:
      type: object
      additionalProperties: false
      required: [height, time_ms, sequence, order, status, mark_price, reject_reason, cancel_reason, order_id,
        filled_quantity]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        time_ms: {$ref: '#/components/schemas/u64'}
        sequence: {$ref: '#/components/schemas/u64'}
        order: {$ref: '#/components/schemas/TriggerOrderInfo'}
        status: {enum: [fired, rejected, cancelled]}
        mark_price: {oneOf: [{$ref: '#/components/schemas/u32'}, {type: 'null'}]}
        reject_reason: {oneOf: [{$ref: '#/components/schemas/RejectReason'}, {type: 'null'}]}
        cancel_reason: {oneOf: [{$ref: '#/components/schemas/CancelReason'}, {type: 'null'}]}
        order_id: {oneOf: [{$ref: '#/components/schemas/u64'}, {type: 'null'}]}
        filled_quantity: {$ref: '#/components/schemas/u64'}
    TriggerHistoryPage:
      type: object
      additionalProperties: false
      required: [height, is_verified, account, next_cursor, trigger_orders]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
        account: {$ref: '#/components/schemas/u32'}
        next_cursor: {oneOf: [{type: string}, {type: 'null'}]}
        trigger_orders: {type: array, items: {$ref: '#/components/schemas/TriggerRecord'}}
    OrderHistoryPage:
      type: object
      additionalProperties: false
      required: [height, is_verified, account, next_cursor, orders]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
        account: {$ref: '#/components/schemas/u32'}
        next_cursor: {oneOf: [{type: string}, {type: 'null'}]}
        orders: {type: array, items: {$ref: '#/components/schemas/OrderRecord'}}
    AccountOwner:
      type: object
      additionalProperties: false
      required: [height, is_verified, id, owner]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        is_verified: {const: false}
        id: {$ref: '#/components/schemas/u32'}
        owner: {$ref: '#/components/schemas/bytes32'}
    BlockRequest:
      type: object
      additionalProperties: false
      required: [height, signer, owner, nonce, expiry_ms, actions]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        signer: {$ref: '#/components/schemas/bytes32'}
        owner: {oneOf: [{$ref: '#/components/schemas/bytes32'}, {type: 'null'}]}
        nonce: {$ref: '#/components/schemas/u64'}
        expiry_ms: {$ref: '#/components/schemas/u64'}
        actions: {type: array, items: {$ref: '#/components/schemas/Action'}}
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
    BlockHeaders:
      type: object
      additionalProperties: false
      required: [height, encoded_headers]
      properties:
        height: {$ref: '#/components/schemas/u64'}
        encoded_headers: {type: array, items: {$ref: '#/components/schemas/bytes'}}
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
        funding_balance, uncovered_deficit, last_withdrawal_id]
      properties:
        account_count: {$ref: '#/components/schemas/u32'}
        resting_order_count: {$ref: '#/components/schemas/u32'}
        last_order_id: {$ref: '#/components/schemas/u64'}
        last_trade_id: {$ref: '#/components/schemas/u64'}
        net_deposits: {$ref: '#/components/schemas/i64'}
        insurance_fund: {$ref: '#/components/schemas/i64'}
        funding_balance: {$ref: '#/components/schemas/i64'}
        uncovered_deficit: {$ref: '#/components/schemas/i64'}
        last_withdrawal_id: {$ref: '#/components/schemas/u64'}
    NodeStatus:
      type: object
      additionalProperties: false
      required: [chain_id, validator, time_ms, committed_height, committed_time_ms, state_hash, accepting_orders,
        refusal, syncing, sync_target_height, sync_progress, recovering, voting, current_height, certified_height,
        locked_height, leader, connected_peer_count, voting_peer_count, totals, last_commit_age_ms, clock_skew_ms,
        is_follower, missing_height_count]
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
        voting_peer_count: {$ref: '#/components/schemas/u32'}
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
      required: [name, is_link_up, round_trip_us, last_committed_proposal, link_state_age_ms, is_demoted, version, is_voting, signed_certificate_count, committed_block_count, demotion_count, has_equivocated]
      properties:
        name: {type: string}
        is_link_up: {oneOf: [{type: boolean}, {type: 'null'}]}
        round_trip_us: {$ref: '#/components/schemas/i64'}
        last_committed_proposal: {$ref: '#/components/schemas/u64'}
        version: {type: [string, 'null']}
        is_voting: {type: boolean}
        signed_certificate_count: {$ref: '#/components/schemas/u64'}
        committed_block_count: {$ref: '#/components/schemas/u64'}
        demotion_count: {$ref: '#/components/schemas/u64'}
        has_equivocated: {type: boolean}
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
