import assert from "node:assert/strict";
import { test } from "node:test";
import { Sender } from "../../dist/requests/sender.js";

const FAILOVER_TIMEOUT_MS = 3000;

/** Returns the result timeout after 20 requests, each of which is sent again 100 ms before its result. */
function measureResultTimeout(context, latencyMs, isFirstCopyDeclined = false) {
  context.mock.timers.enable({ apis: ["Date", "setTimeout"] });
  const settings = { failoverTimeoutMs: FAILOVER_TIMEOUT_MS };
  const sender = new Sender({ settings, urls: ["a", "b"], confirmationCount: 2, signal: context.signal }, {}, {});
  for (let index = 0; index < 20; index++) {
    const version = { submission: { declineCount: 0 }, holderUrls: new Set(["a"]) };
    version.submission.current = version;
    sender.submitVersions([version]);
    context.mock.timers.tick(latencyMs - 100);
    if (isFirstCopyDeclined) sender.scheduleRetry("a", [version], new Error("refused"), 0);
    sender.stopSending();
    sender.submitVersions([version]);
    context.mock.timers.tick(100);
    sender.recordResult({ url: "b" }, version);
  }
  return sender.resultTimeoutMs;
}

test("the result timeout converges to three times the latency of the first copy", (context) => {
  assert.ok(Math.abs(measureResultTimeout(context, 1400) - 3 * 1400) < 20);
});

test("the time until a refusal is no part of the latency", (context) => {
  assert.ok(measureResultTimeout(context, 1400, true) < 320);
});

test("an outage counts as at most failoverTimeoutMs", (context) => {
  assert.ok(measureResultTimeout(context, 60_000) <= 3 * FAILOVER_TIMEOUT_MS);
});
