// Prints the time of each operation. With FURROW_LOCALNET, a localnet's directory, it also times calls to the nodes.
import { platform } from "../dist/platform/npm.js";
import { ValidatorSet } from "../dist/chain/validator-set.js";
import { decodeValue, hexToBytes, Key, ProofVerifier, signRequest } from "../dist/index.js";
import { StatePages } from "../dist/state/pages.js";
import { ProvenState } from "../dist/state/proven-state.js";
import { genesis, vectors } from "../test/vectors.js";

const DURATION_MS = 1500;
const QUORUM = 67;

async function measureOperation(name, runOperation) {
  const timesMs = [];
  for (const endMs = performance.now() + DURATION_MS; performance.now() < endMs;) {
    const startMs = performance.now();
    await runOperation();
    timesMs.push(performance.now() - startMs);
  }
  timesMs.sort((first, second) => first - second);
  const formatQuantile = (share) => timesMs[Math.floor(share * timesMs.length)].toFixed(3);
  console.log(`${name}: p50 ${formatQuantile(0.5)} ms, p99 ${formatQuantile(0.99)} ms, ${timesMs.length} samples`);
}

const keys = await Promise.all(Array.from({ length: 100 }, () => Key.generateRandom()));
const { body } = decodeValue("SignedRequest", hexToBytes(vectors.request.encoded));
await measureOperation("sign a request", () => signRequest(keys[0], genesis.chainId, body));

const digest = genesis.chainId;
const signatures = keys.slice(0, QUORUM).map((key, signer) => ({ signer, signature: key.signDigest(digest) }));
const validators = new ValidatorSet(keys.map((key) => key.publicKey));
await measureOperation("67 signatures, WebCrypto", () => validators.verifyQuorum(digest, signatures));
const verifiers = await Promise.all(keys.map((key) => platform.createVerifier(key.publicKey)));
await measureOperation("67 signatures, libsodium", () =>
  signatures.every(({ signer, signature }) => verifiers[signer](signature, digest)),
);

const [verifier, frame] = [new ProofVerifier(genesis), hexToBytes(vectors.committed_frame.encoded)];
await measureOperation("result proof, cached certificate", () =>
  verifier.verifyEvents(decodeValue("ServerFrame", frame)),
);
const { query, encoded_proof } = vectors.state_proofs.cases[0];
const [stateHash, proof, owner] = [vectors.state_proofs.state_hash, encoded_proof, query.json.key].map(hexToBytes);
await measureOperation("account proof", () => {
  const pages = new StatePages(stateHash);
  pages.addPages(decodeValue("StateProof", proof).multiproof);
  return new ProvenState(genesis, {}, pages).findAccount(owner);
});

if (process.env.FURROW_LOCALNET) {
  const { openFundedClient } = await import("../test/localnet/support.js");
  const cleanups = [];
  const client = await openFundedClient({ after: (cleanup) => cleanups.push(cleanup) });
  const makeOrder = () => client.getMarket(0).makeOrder("buy", "990", "0.1");
  await measureOperation("executeActions", () => client.executeActions({ type: "cancel_all" }, makeOrder()));
  await measureOperation("fetchAccount", () => client.fetchAccount());
  await measureOperation("fetchBook", () => client.fetchBook(0));
  const startMs = performance.now();
  await Promise.all(Array.from({ length: 5000 }, () => client.executeActions(makeOrder())));
  console.log(`5,000 concurrent requests: ${(performance.now() - startMs).toFixed(0)} ms`);
  await measureOperation("fetchOpenOrders, 5,000 orders", () => client.fetchOpenOrders());
  for (const cleanup of cleanups) cleanup();
}
