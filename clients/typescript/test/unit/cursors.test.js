import assert from "node:assert/strict";
import { test } from "node:test";
import { ProofError } from "../../dist/index.js";
import { advanceCursor, createAccountSource, createWithdrawalSource } from "../../dist/streams/sources.js";

function makeState(height, lastSequence) {
  return { block: { height }, globals: { lastWithdrawalId: lastSequence }, readLastSequence: () => lastSequence };
}

for (const source of [createAccountSource(new Uint8Array(32)), createWithdrawalSource()]) {
  test(`no state moves a cursor of the ${source.stream.type} stream backwards or over an event`, () => {
    // The stream has yielded the events 6 and 7 of block 10.
    const cursor = { height: 10n, lastSequence: 7n };
    for (const state of [makeState(8n, 5n), makeState(9n, 5n), makeState(10n, 8n), makeState(12n, 9n)]) {
      assert.equal(advanceCursor(source, cursor, state), null);
    }
    assert.deepEqual(advanceCursor(source, cursor, makeState(9n, 7n)), cursor);
    assert.deepEqual(advanceCursor(source, cursor, makeState(10n, 7n)), { height: 11n, lastSequence: 7n });
    assert.throws(() => advanceCursor(source, cursor, makeState(10n, 6n)), ProofError);
  });
}
