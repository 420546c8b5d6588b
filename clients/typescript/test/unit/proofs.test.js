import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, concatBytes, numberToBytesLE } from "@noble/curves/utils.js";
import { createSignatureVerifier, createWebCryptoVerifier } from "../../dist/chain/signatures.js";
import { platform as debianPlatform } from "../../dist/platform/debian.js";
import { platform as npmPlatform } from "../../dist/platform/npm.js";
import { decodeValue, hexToBytes, ProofError, ProofVerifier, ProtocolError } from "../../dist/index.js";
import { StatePages } from "../../dist/state/pages.js";
import { ProvenState } from "../../dist/state/proven-state.js";
import { convertToJson, genesis, vectors } from "../vectors.js";

const SEED = Number(process.env.MUTATION_SEED ?? 1);
const committedBytes = hexToBytes(vectors.committed_frame.encoded);

function* generateMutants(bytes, count) {
  let state = SEED;
  const drawInteger = (limit) => (state = (state * 48271) % 0x7fffffff) % limit;
  for (let index = 0; index < count; index++) {
    const mutant = [...bytes];
    const offset = drawInteger(mutant.length);
    if (index % 8 === 0) mutant.splice(offset, 1 + drawInteger(64));
    else if (index % 8 === 1) mutant.splice(offset, 0, drawInteger(256));
    else mutant[offset] ^= 1 << drawInteger(8);
    yield Uint8Array.from(mutant);
  }
}

function isRejection(error) {
  return error instanceof ProofError || error instanceof ProtocolError;
}

function verifyState(proof) {
  const pages = new StatePages(hexToBytes(vectors.state_proofs.state_hash));
  pages.addPages(decodeValue("Multiproof", proof));
  return new ProvenState(genesis, {}, pages);
}

test("no mutant of an event proof is accepted, even with its certificate in the cache", async () => {
  const verifier = new ProofVerifier(genesis);
  const verifyProof = async (bytes) => verifier.verifyEvents(decodeValue("EventProof", bytes));
  const proof = committedBytes.subarray(1, -25); // Without the frame's index and its request id.
  const { height, events } = await verifyProof(proof);
  assert.equal(height, 5n);
  assert.deepEqual(convertToJson(events), [...vectors.committed_frame.json.receipts[0].events, vectors.event.json]);
  for (const mutant of generateMutants(proof, 3000)) await assert.rejects(verifyProof(mutant), isRejection);
});

test("a certificate needs a quorum of distinct signers, and a repeated page counts once", async () => {
  const verifier = new ProofVerifier(genesis);
  const frame = decodeValue("ServerFrame", committedBytes);
  const pages = [...frame.pages, ...frame.pages].reverse();
  assert.deepEqual(await verifier.verifyEvents({ ...frame, pages }), await verifier.verifyEvents(frame));
  const [first, second] = frame.finality.certificate.signatures;
  for (const signatures of [[], [first, second], [first, second, second]]) {
    frame.finality.certificate.signatures = signatures;
    await assert.rejects(verifier.verifyFinality(frame.finality), ProofError);
  }
});

for (const [index, { query, encoded_proof, answer }] of vectors.state_proofs.cases.entries()) {
  test(`state proof ${index} (${query.json.type}) gives its answer, and no mutant is accepted`, () => {
    const proof = hexToBytes(encoded_proof).subarray(2); // Without partIndex and partCount.
    const state = verifyState(proof);
    const { key, market, includeOrders } = decodeValue("StateQuery", hexToBytes(query.encoded));
    if (answer.type === "account") assert.deepEqual(convertToJson(state.findAccount(key)), answer.account);
    if (includeOrders) assert.deepEqual(convertToJson(state.readOpenOrders(key).orders), answer.orders);
    for (const expected of answer.markets ?? []) {
      const actual = convertToJson(state.readMarket(expected.market));
      assert.deepEqual({ ...actual, is_stale: actual.status === "stale" }, expected);
    }
    if (answer.book) {
      const { bids, asks, ...header } = convertToJson(state.readBook(market));
      assert.deepEqual({ type: "book", ...header, book: { bids, asks } }, answer);
    }
    if (!key) assert.throws(() => state.findAccount(new Uint8Array(32)), /neither the account nor its absence/);
    for (const mutant of generateMutants(proof, 400)) assert.throws(() => verifyState(mutant), isRejection);
  });
}

test("both signature verifiers follow the chain's rule for validators", async () => {
  const { BASE, ZERO, Fn } = ed25519.Point;
  const digest = new Uint8Array(32);
  async function checkSignature(expected, secret, keyOffset, nonce, nonceOffset, scalarOffset = 0n) {
    const publicKey = BASE.multiplyUnsafe(secret).add(keyOffset).toBytes();
    const commitment = BASE.multiplyUnsafe(nonce).add(nonceOffset).toBytes();
    const challenge =
      bytesToNumberLE(
        createHash("sha512")
          .update(concatBytes(commitment, publicKey, digest))
          .digest(),
      ) % Fn.ORDER;
    const signature = concatBytes(
      commitment,
      numberToBytesLE(((nonce + challenge * secret) % Fn.ORDER) + scalarOffset, 32),
    );
    const satisfiesEquation = keyOffset
      .multiplyUnsafe(challenge % 8n)
      .add(nonceOffset)
      .is0();
    for (const createVerifier of [npmPlatform.createVerifier, debianPlatform.createVerifier, createWebCryptoVerifier]) {
      const verifySignature = await createSignatureVerifier(publicKey, createVerifier);
      assert.equal(await verifySignature(signature, digest), expected && satisfiesEquation);
    }
    assert.equal((await npmPlatform.createVerifier(publicKey))(signature, digest), expected && satisfiesEquation);
  }
  await checkSignature(false, 5n, ZERO, 7n, ZERO, Fn.ORDER);
  const smallOrderPoints = ED25519_TORSION_SUBGROUP.map((text) => ed25519.Point.fromHex(text));
  for (const keyOffset of smallOrderPoints) {
    for (const nonceOffset of smallOrderPoints) {
      await checkSignature(true, 5n, keyOffset, 7n, nonceOffset);
      await checkSignature(false, 0n, keyOffset, 7n, nonceOffset);
      for (const secret of [2n, 3n, 5n, 11n]) await checkSignature(false, secret, keyOffset, 0n, nonceOffset);
    }
  }
});

test("both platforms compute the same digests and signatures", async () => {
  const [seed, message] = [new Uint8Array(32).fill(7), new Uint8Array(200).fill(0xf1)];
  const results = [];
  for (const { computeSha256, createSigner } of [npmPlatform, debianPlatform]) {
    const [digest, { publicKey, signDigest }] = [computeSha256(seed, message.subarray(3)), await createSigner(seed)];
    results.push({ digest, publicKey, signature: signDigest(digest) });
  }
  assert.deepEqual(results[0], results[1]);
});
