/** FURROW_LOCALNET is the directory of a running localnet, which tests/process/test_typescript_client.py starts. */

import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { promisify } from "node:util";
import { WebSocket, WebSocketServer } from "ws";
import { Client, decodeValue, encodeValue, Key, parseGenesis } from "../../dist/index.js";

export function readLocalnetFile(name) {
  return readFileSync(join(process.env.FURROW_LOCALNET, name), "utf8");
}

export const { validators } = JSON.parse(readLocalnetFile("localnet.json"));
export const endpoints = validators.map((validator) => validator.api_url);
export const genesis = parseGenesis(readLocalnetFile("genesis.json"));

/** By default an order outlasts the pauses of a loaded machine. */
export function openClient(context, options) {
  const client = new Client({ endpoints, genesis, orderLifetimeMs: 30_000, ...options });
  context.after(() => client.close());
  return client;
}

export async function openFundedClient(context, options) {
  const key = options?.key ?? (await Key.generateRandom());
  const bridge = openClient(context, { key: await Key.parseFile(readLocalnetFile("keys/bridge.key")) });
  await bridge.executeActions({ type: "deposit", recipient: key.publicKey, amount: 10n ** 13n });
  return openClient(context, { key, ...options });
}

const runFurrow = (...commandArguments) => promisify(execFile)(validators[0].command[0], commandArguments);
let changeCount = 0;

export async function applyChange(change, ...keyFiles) {
  const [changeFile, proposalFile] = ["json", "proposal"].map((suffix) =>
    join(process.env.FURROW_LOCALNET, `change-${changeCount}.${suffix}`),
  );
  changeCount++;
  writeFileSync(changeFile, JSON.stringify(change));
  await runFurrow("governance", "propose", "--change", changeFile, "--output", proposalFile);
  const allKeyFiles = [...validators.map((validator) => validator.operator_key_file), ...keyFiles];
  await runFurrow("governance", "sign", proposalFile, ...allKeyFiles.map((file) => `--key=${file}`));
  await runFurrow("governance", "submit", proposalFile);
}

export async function collectRows(iterator) {
  const rows = [];
  for await (const row of iterator) rows.push(row);
  return rows;
}

export async function readEvents(stream, count) {
  const events = [];
  for await (const update of stream) {
    events.push(...update.events);
    if (events.length >= count) return { events, cursor: update.cursor };
  }
}

/**
 * Returns the URL of a proxy of node 0. `changeFrame` returns the server frame to deliver, or null to drop it.
 * For a query, its second argument is the URL.
 * `acceptFrame` gets each client frame and a function that sends a server frame, and returns whether to forward it.
 */
export async function startProxy(context, changeFrame, acceptFrame = () => true) {
  function convertMessage(bytes, url) {
    const frame = changeFrame(decodeValue("ServerFrame", new Uint8Array(bytes)), url);
    return frame && encodeValue("ServerFrame", frame);
  }
  const server = createServer(async (request, response) => {
    const upstream = await fetch(endpoints[0] + request.url);
    const body = Buffer.from(await upstream.arrayBuffer());
    const type = upstream.headers.get("content-type");
    response
      .writeHead(upstream.status, { "content-type": type })
      .end(type.includes("json") ? body : convertMessage(body, request.url));
  });
  new WebSocketServer({ server }).on("connection", (downstream) => {
    const upstream = new WebSocket(`${endpoints[0]}/v1/ws`, downstream.protocol);
    downstream.pause();
    upstream.on("open", () => downstream.resume()).on("error", () => downstream.terminate());
    const sendReply = (frame) => downstream.send(encodeValue("ServerFrame", frame));
    downstream.on("close", () => upstream.terminate());
    downstream.on("message", (bytes) => {
      if (acceptFrame(decodeValue("ClientFrame", new Uint8Array(bytes)), sendReply)) upstream.send(bytes);
    });
    upstream.on("message", (bytes) => {
      const message = convertMessage(bytes);
      if (message) downstream.send(message);
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}
