import assert from "node:assert/strict";
import { test } from "node:test";
import { parseDestination } from "../../dist/index.js";

test("a destination is text only with its prefix", () => {
  assert.deepEqual(parseDestination("0xAb01"), Uint8Array.of(0xab, 1));
  assert.deepEqual(parseDestination("text:0x"), new TextEncoder().encode("0x"));
  for (const text of ["ab01", "Oxab01", " 0xab01", "account 17", ""])
    assert.throws(() => parseDestination(text), /0x and hexadecimal digits, or "text:" and text/);
  assert.throws(() => parseDestination("0xabO1"), /digit 3 of the destination is "O"/);
  assert.throws(() => parseDestination("0xab0"), /even number/);
  for (const text of ["0x", "text:", `0x${"00".repeat(65)}`]) assert.throws(() => parseDestination(text), /1 to 64/);
});
