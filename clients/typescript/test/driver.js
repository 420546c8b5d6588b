/**
 * node driver.js GENESIS_FILE URL[,URL...] LIFETIME_MS OWNER_KEY_FILE [TRADE_KEY_FILE...]
 *
 * Lets a process test drive the client for one account. Each line of standard input has a `tag`, a `key_index` and the
 * encoded `actions`, which it submits at once. It prints one line of JSON for each signed version and for each outcome.
 */

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { bytesToHex, Client, decodeValue, hexToBytes, Key, parseGenesis } from "../dist/index.js";
import { Session } from "../dist/requests/session.js";

const [genesisFile, urls, lifetime, ...keyFiles] = process.argv.slice(2);
const keys = await Promise.all(keyFiles.map((file) => Key.parseFile(readFileSync(file, "utf8"))));
const options = {
  endpoints: urls.split(","),
  genesis: parseGenesis(readFileSync(genesisFile, "utf8")),
  orderLifetimeMs: Number(lifetime),
  requestLifetimeMs: Number(lifetime),
};
const clients = keys.map((key, index) => new Client({ ...options, key, owner: index ? keys[0].publicKey : undefined }));
const tags = new WeakMap();

function printLine(record) {
  console.log(JSON.stringify(record));
}

const { signVersion } = Session.prototype;
Session.prototype.signVersion = function (submission, ...parameters) {
  const version = signVersion.call(this, submission, ...parameters);
  printLine({ tag: tags.get(submission), encoded: bytesToHex(version.bytes) });
  return version;
};

printLine({ status: "connected" });
for await (const line of createInterface({ input: process.stdin })) {
  const { tag, key_index: keyIndex, actions } = JSON.parse(line);
  const client = clients[keyIndex];
  client.executeActions(...decodeValue("Action[]", hexToBytes(actions))).then(
    () => printLine({ tag, status: "committed" }),
    ({ name }) => printLine({ tag, status: name }),
  );
  tags.set(client.submitter.unsigned.at(-1), tag);
}
for (const client of clients) client.close();
