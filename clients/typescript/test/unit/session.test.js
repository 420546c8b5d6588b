import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeValue, RequestFailedError } from "../../dist/index.js";
import { Market } from "../../dist/market.js";
import { Payload } from "../../dist/requests/payload.js";
import { Session } from "../../dist/requests/session.js";
import { Submission } from "../../dist/requests/submission.js";
import { OutcomeTracker } from "../../dist/requests/tracker.js";
import { listCheckableCancels, readCancelTargets, removeVoidCancels } from "../../dist/requests/void-cancels.js";
import { genesis } from "../vectors.js";

const ORDER = new Market(0, genesis.exchange.markets[0]).makeOrder("buy", "1", "1");
const CANCEL = { type: "cancel_order", clientOrderId: 1n };
const CANCEL_ALL = { type: "cancel_all" };

function makeClock(timeMs) {
  return { localTimeMs: timeMs, blockTimeMs: timeMs };
}

function startSession(...requests) {
  let versionCount = 0;
  const signBody = () => ({ id: encodeValue("u32", versionCount++) });
  const session = new Session({ signBody, maxLifetimeMs: 60_000, minLifetimeMs: 250, cancelLifetimeMs: 20_000 });
  const outcomes = [];
  const versions = requests.map((actions, index) => {
    const submission = new Submission(new Payload(actions), 0, 3000, 60_000, (outcome) => (outcomes[index] = outcome));
    return session.addSubmission(submission, makeClock(0));
  });
  return { session, versions, outcomes };
}

test("a request waits for the latest cancel that it does not repeat", () => {
  const schedule = { type: "schedule_cancel_all", deadlineMs: 1n };
  const { versions } = startSession(
    [ORDER],
    [CANCEL],
    [ORDER],
    [CANCEL_ALL, ORDER],
    [ORDER, CANCEL_ALL],
    [schedule],
    [CANCEL_ALL],
  );
  assert.deepEqual(
    versions.map(({ after }) => after),
    [0, 0, 2, 0, 4, 5, 6],
  );
});

// A search of all pending cancels for each request would take 5 * 10^9 steps.
test("a long backlog of cancels is signed without a quadratic search", () => {
  const cancels = Array.from({ length: 100_000 }, (_, index) => [{ ...CANCEL, clientOrderId: BigInt(index) }]);
  assert.equal(startSession(...cancels).versions.at(-1).after, cancels.length - 1);
});

test("a state that can be older than a cancel does not make it void", () => {
  const [cancel] = startSession([CANCEL]).session.submissions;
  removeVoidCancels([cancel], { timeMs: 1999, clientOrderIds: new Set() }, 2000);
  assert.deepEqual(cancel.cancels, [CANCEL]);
  removeVoidCancels([cancel], { timeMs: 2000, clientOrderIds: new Set() }, 2000);
  assert.deepEqual(cancel.cancels, []);
});

test("a cancel is void only without an open order, and once the earlier orders have expired", () => {
  const [schedule, otherCancel] = [
    { type: "schedule_cancel_all", deadlineMs: 1n },
    { ...CANCEL, clientOrderId: 2n },
  ];
  const { session } = startSession([schedule, otherCancel, ORDER], [schedule, CANCEL], [CANCEL], [ORDER]);
  const submissions = [...session.submissions];
  assert.deepEqual(listCheckableCancels(submissions, 3000), submissions.slice(0, 1));
  removeVoidCancels(listCheckableCancels(submissions, 3001), { timeMs: 3001, clientOrderIds: new Set([2n]) }, 2000);
  assert.deepEqual(
    session.renewVersions(makeClock(3001)).map(({ actions, after }) => [actions, after]),
    [
      [[otherCancel], 0],
      [[schedule], 1],
      [[], 2],
    ],
  );
});

test("a revocation waits for no request that needs allowance, and keeps a later cancel_all", () => {
  const [oldRevocation, revocation] = [0, 1].map((byte) => ({
    type: "revoke_trade_key",
    tradeKey: new Uint8Array(32).fill(byte),
  }));
  const schedule = { type: "schedule_cancel_all", deadlineMs: 1n };
  const targets = { timeMs: 2000, tradeKeys: new Set(["01".repeat(32)]) };
  const listRemainingCancels = (hasTriggerOrders, ...requests) => {
    const submissions = [...startSession(...requests).session.submissions];
    removeVoidCancels(listCheckableCancels(submissions, 0), { ...targets, hasTriggerOrders }, 2000);
    return submissions.map(({ cancels }) => cancels);
  };
  const repeated = [oldRevocation, CANCEL_ALL];
  assert.ok(new Payload([revocation]).canRepeatSchedule);
  assert.deepEqual(listRemainingCancels(false, repeated, [revocation]), [[], [revocation]]);
  assert.deepEqual(listRemainingCancels(true, repeated, [revocation]), [repeated, [revocation]]);
  assert.deepEqual(listRemainingCancels(true, [CANCEL_ALL, schedule], [revocation, schedule])[0], []);
  assert.deepEqual(listRemainingCancels(false, [revocation], [CANCEL_ALL], [ORDER]), [[revocation], [CANCEL_ALL], []]);
});

test("a later schedule does not fail a request with an appended one", () => {
  const revocation = { type: "revoke_trade_key", tradeKey: new Uint8Array(32) };
  const schedule = { type: "schedule_cancel_all", deadlineMs: 1n };
  const targets = { timeMs: 2000, tradeKeys: new Set(["00".repeat(32)]), hasCancelAllTarget: true };
  for (const action of [revocation, CANCEL_ALL]) {
    const payloads = [new Payload([action, schedule], 1), new Payload([schedule])];
    const submissions = payloads.map((payload) => new Submission(payload, 0, 3000, 60_000, () => {}));
    removeVoidCancels(submissions, targets, 2000);
    assert.deepEqual([submissions[0].abandonReason, submissions[0].cancels], [undefined, [action, schedule]]);
  }
});

test("a stop-loss is the target only of cancel_trigger_order", () => {
  const cancels = [{ type: "cancel_all_in_market", market: 0 }, CANCEL, { ...CANCEL, type: "cancel_trigger_order" }];
  for (const isReduceOnly of [true, false]) {
    const account = { triggerOrders: [{ clientOrderId: 1n, market: 0, isReduceOnly }] };
    const state = { block: { timeMs: 2000n }, readOpenOrders: () => ({ orders: [] }), findAccount: () => account };
    const submissions = [...startSession(cancels).session.submissions];
    removeVoidCancels(submissions, readCancelTargets(state), 2000);
    assert.deepEqual(submissions[0].cancels, cancels.slice(isReduceOnly ? 2 : 0));
  }
});

test("a market's cancel is not void behind a pending revocation", () => {
  const tradeKey = new Uint8Array(32);
  for (const tradeKeys of [[tradeKey], []]) {
    const state = {
      block: { timeMs: 2000n },
      readOpenOrders: () => ({ orders: [] }),
      findAccount: () => ({ tradeKeys }),
    };
    const requests = [[{ type: "revoke_trade_key", tradeKey }], [{ type: "cancel_all_in_market", market: 0 }]];
    const submissions = [...startSession(...requests).session.submissions];
    removeVoidCancels(submissions, readCancelTargets(state), 2000);
    assert.equal(submissions[1].cancels.length, tradeKeys.length);
  }
});

test("a payment keeps its bytes, and an order gets new ones without a later expiry", () => {
  const { session, versions } = startSession([{ type: "fund_insurance", amount: 1n }], [ORDER]);
  const [payment, order] = session.renewVersions(makeClock(500));
  assert.equal(payment, versions[0]);
  assert.equal(order.expiryMs, 2999);
});

test("the cancels of an expired request are sent until their deadline", () => {
  const { session } = startSession([CANCEL, ORDER], [ORDER], [ORDER]);
  const describeVersions = (timeMs) =>
    session.renewVersions(makeClock(timeMs)).map(({ actions, after, expiryMs }) => [actions, after, expiryMs]);
  assert.deepEqual(describeVersions(50_000), [
    [[CANCEL], 0, 60_000],
    [[], 1, 60_000],
  ]);
  assert.deepEqual(describeVersions(60_001), []);
});

test("a receipt disproves only the numbers that it covers, and only up to their deadline", () => {
  for (const [timeMs, isDisproved] of [
    [60_000n, true],
    [60_001n, false],
  ]) {
    const { session, versions, outcomes } = startSession([ORDER], [ORDER], [ORDER], [ORDER]);
    const result = { timeMs, events: [{ type: "session_advanced", previousNumber: 1n }] };
    session.applyResult(versions[2], result);
    assert.deepEqual(
      [outcomes[0], outcomes[1] instanceof RequestFailedError, outcomes[2], outcomes[3]],
      [undefined, isDisproved, result, undefined],
    );
  }
});

test("only permanent refusals of f + 1 endpoints end the retries of a cancel", () => {
  for (const [firstCode, expected] of [
    ["overloaded", true],
    ["malformed", false],
  ]) {
    const { session, versions } = startSession([CANCEL, ORDER]);
    const tracker = new OutcomeTracker({ confirmationCount: 2, urls: ["first", "second"] }, session);
    tracker.applyRefusal("first", { requestIds: [versions[0].id], code: firstCode });
    tracker.applyRefusal("second", { requestIds: [versions[0].id], code: "malformed" });
    assert.equal(versions[0].submission.hasPendingCancels(30_000), expected);
  }
});

test("a cancel waits for no retry of an action that nearly full disks refuse", () => {
  const actions = [CANCEL, { type: "fund_insurance", amount: 1n }];
  for (const [code, expected] of [
    ["overloaded", actions],
    ["disk_full", [CANCEL]],
  ]) {
    const { session, versions } = startSession(actions);
    const tracker = new OutcomeTracker({ confirmationCount: 2, urls: ["first", "second"] }, session);
    for (const url of ["first", "second"]) tracker.applyRefusal(url, { requestIds: [versions[0].id], code });
    assert.deepEqual(session.renewVersions(makeClock(1))[0].actions, expected);
  }
});

test("an unknown outcome lists the versions of a cancel that are signed after it", () => {
  const { session, versions, outcomes } = startSession([CANCEL]);
  versions[0].submission.reportUnknown("timeout");
  const [renewed] = session.renewVersions(makeClock(55_000));
  assert.deepEqual(outcomes[0].requestIds, [versions[0].id, renewed.id]);
});
