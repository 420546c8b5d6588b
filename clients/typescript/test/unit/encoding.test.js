import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { convertJson } from "../../dist/encoding/json.js";
import { findSequence } from "../../dist/encoding/stamps.js";
import {
  bytesToHex,
  Client,
  decodeValue,
  encodeValue,
  hexToBytes,
  Key,
  parseGenesis,
  ProtocolError,
  signRequest,
} from "../../dist/index.js";
import { genesis, vectors } from "../vectors.js";

const key = await Key.importSeed(hexToBytes(vectors.private_key));

test("records match the test vectors", () => {
  const types = {
    request: "SignedRequest",
    event: "Event",
    header: "ExecutionHeader",
    vote_data: "VoteData",
    committed_frame: "ServerFrame",
  };
  for (const [name, type] of Object.entries(types)) {
    const value = convertJson(type, vectors[name].json);
    assert.equal(bytesToHex(encodeValue(type, value)), vectors[name].encoded);
    assert.deepEqual(decodeValue(type, hexToBytes(vectors[name].encoded)), value);
  }
});

test("a signed request matches the test vector", () => {
  const { id, bytes } = signRequest(key, genesis.chainId, convertJson("RequestBody", vectors.request.json.body));
  assert.deepEqual([bytesToHex(id), bytesToHex(bytes)], [vectors.request_id, vectors.request.encoded]);
});

test("64-bit integers keep every bit", () => {
  for (let shift = 0n; shift < 64n; shift++) {
    const power = 1n << shift;
    for (const [type, value] of [
      ["u64", 2n * power - 1n],
      ["u64", power + 1n],
      ["i64", -power],
      ["i64", power - 1n],
    ]) {
      assert.equal(decodeValue(type, encodeValue(type, value)), value);
      assert.equal(convertJson(type, String(value)), value);
    }
  }
  assert.throws(() => convertJson("u64", 2 ** 53), /safe integer/);
  assert.throws(() => encodeValue("u64", 1), /expected a bigint/);
  assert.throws(() => encodeValue("u64", 2n ** 64n), /expected u64/);
});

test("each value has one encoding", () => {
  const cases = {
    u32: "8000",
    u8: "8002",
    u64: "ffffffffffffffffff02",
    bool: "02",
    u16: "0000",
    Side: "02",
    string: "01ff",
    "u8[]": "ffffffff0f",
    Event: "16010100",
  };
  for (const [type, text] of Object.entries(cases))
    assert.throws(() => decodeValue(type, hexToBytes(text)), ProtocolError, type);
});

test("events and reasons of a later release are decoded", () => {
  const event = decodeValue("Event", hexToBytes("6402050102030409"));
  assert.deepEqual(
    [1, 2, 3].map((id) => findSequence(event, id)),
    [2n, undefined, 4n],
  );
  assert.equal(decodeValue("Event", hexToBytes("040000c801")).reason, "unknown");
});

test("a genesis file is checked against its chain id", () => {
  const text = `\ufeff${JSON.stringify(vectors.genesis.json, null, 2).replaceAll("\n", "\r\n")}`;
  assert.deepEqual(parseGenesis(text, vectors.genesis.digest.toUpperCase()), genesis);
  assert.throws(() => parseGenesis(text.replace("M0-PERP", "M9-PERP"), vectors.genesis.digest), /has chain_id/);
});

test("only formatFile reveals a private key", async () => {
  assert.deepEqual((await Key.parseFile(key.formatFile())).publicKey, key.publicKey);
  assert.doesNotMatch(inspect(key, { showHidden: true }), /secret/);
  await assert.rejects(Key.parseFile(key.formatFile().replace(vectors.private_key, `${vectors.private_key}0`)), {
    message: "invalid key file: private_key must have 64 hexadecimal digits",
  });
});

test("decimals convert exactly, and invalid input names its cause", async () => {
  const options = { endpoints: ["http://node.invalid"], genesis };
  const market = new Client(options).getMarket("M0-PERP");
  assert.equal(market.price.parseDecimal("0.290"), 29n);
  assert.equal(market.quantity.formatUnits(-5n), "-0.0005");
  assert.throws(() => market.makeOrder("buy", "999.505", "1"), /price 999.505 is not a multiple of 0.01/);
  for (const price of [1.5, "", "-1", "1e3", "0"])
    assert.throws(() => market.makeOrder("buy", price, "1"), /M0-PERP price/);
  assert.throws(
    () => encodeValue("Action", market.makeOrder("buy", "1", "1", { reduceOnly: true })),
    /no field "reduceOnly"/,
  );
  assert.throws(() => new Client({ ...options, endpoints: ["node.invalid:9000"] }), /http or https/);
  assert.throws(() => new Client({ ...options, timeout: 1 }), /unknown option "timeout"/);
  await assert.rejects(new Client(options).executeActions({ type: "cancel_all" }), /without a key/);
});
