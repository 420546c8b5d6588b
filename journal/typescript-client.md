# The TypeScript client's signatures

**Problem.** With 100 validators, each result costs 67 Ed25519 verifications, which must follow libsodium's cofactorless rule.

Node.js 20, three shared vCPUs, four runs:

| Library | Sign, µs | 67 verifications, ms | Minified size | Rule |
|---|---|---|---|---|
| @noble/curves 2.5 | 909 to 1,066 | 100 to 135 (67 times one) | 33 kB | Cofactored, so it accepts more than the chain |
| libsodium-wrappers 0.8 (WebAssembly) | 60 to 92 | 9.0 to 10.7 (67 times one) | 434 kB | Exact |
| WebCrypto, concurrent | Not measured | 3.5 to 5.2 | 0 | Cofactorless; the client adds the checks of small-order and non-canonical points |

**Choice.** WebCrypto verifies. libsodium signs, because a synchronous signature keeps the session free of races, and it verifies where WebCrypto
is absent, as on a page served over plain HTTP. A test compares both on every pair of small-order offsets. The cost is a bundle of 513 kB.

**Left.** Decoding a row walks its generated layout with bigints, and 5,000 open orders take 58 ms in all. hash-wasm hashed a page in 2.5 µs instead of
@noble/hashes' 4.8 µs, which did not justify another dependency.

**Simpler than Python.** A client has one key, so it needs no order between sessions. Requests use one connection, and each failure moves all of them to a new one
that watches their earlier versions. Each stream has its own connection, so closing it and resuming at the cursor is the flow control.

## The trading page without npm

**Problem.** The node embeds a page that runs on this client, and `make run` may need only Debian's packages. Debian 12 has neither libsodium.js nor @noble/hashes.

| Option | Result |
|---|---|
| Commit the npm bundle | 513 kB of generated code in each change of a record, and 10 s at 400 kbit/s. Rejected. |
| node-hash.js or node-sha.js for SHA-256 | Each installs over 200 Debian packages. Rejected. |
| Debian's esbuild, TweetNaCl and CryptoJS behind the import `#platform` | Three packages, and 152 kB with the whole page. Chosen. |

WebCrypto still verifies wherever it exists. TweetNaCl took 590 to 830 ms for 67 signatures on a loaded machine, so without WebCrypto the page refuses a large chain instead of freezing. The checks of canonical encodings are now above both libraries, and the test of small-order points covers all three verifiers.
esbuild 0.17 rejects `const` type parameters, which the client therefore avoids. Debian has no chart library for candles, so the page draws SVG.

The page does not prove the market's trades: each block with a fill would cost 67 signature checks, and a busy market has up to 200 such blocks a second.

On a slow link the status page failed because its 3 s timeout covered whole responses. It now covers the gaps between their bytes. Only the responses that the pages need are compressed,
once or on a worker, except for the small `/v1/pipeline`: compressing every response would put that work on the thread that receives orders.

## A repeated stream event

A fault test got 8,775 withdrawals of 8,774. A cursor stays at the height of its last event, because a proof does not show that the block has no further one. A state proof of the height before
passed the test "no event follows the cursor", and its lower sequence number replaced the cursor's. A state now advances a cursor only if it counts as many events.
