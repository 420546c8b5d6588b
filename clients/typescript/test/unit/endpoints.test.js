import assert from "node:assert/strict";
import { test } from "node:test";
import { Endpoints } from "../../dist/network/endpoints.js";

test("one query's success keeps the cause of another's recent failure", async () => {
  const settings = { queryTimeoutMs: 600_000, failoverTimeoutMs: 600_000 };
  const endpoints = new Endpoints(["http://node.invalid"], null, settings, new AbortController().signal);
  endpoints.recordFailure("http://node.invalid", new Error("the proof is old"));
  await endpoints.runHedged(async () => null);
  assert.equal(endpoints.describeFailures(), "http://node.invalid: the proof is old");
});
