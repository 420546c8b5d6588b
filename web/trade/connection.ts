/** Chooses the nodes, and gets the genesis of the pinned chain id from one of them. */

import { getElement, setNotice, waitWhileVisible } from "../common/dom.js";
import {
  areBytesEqual,
  bytesToHex,
  type ClientOptions,
  describeError,
  fetchGenesis,
  type Genesis,
  InvalidInputError,
} from "./client.js";
import { Form } from "./forms.js";
import { type ConnectionSettings, loadConnection, saveConnection } from "./storage.js";

const RETRY_INTERVAL_MS = 2000;

async function loadGenesis({ endpoints, chainId }: ConnectionSettings): Promise<Genesis> {
  if (endpoints.length === 0) throw new InvalidInputError("enter the URL of at least one node");
  return fetchGenesis(endpoints, chainId || null);
}

function readSettings(form: Form): ConnectionSettings {
  const endpoints = form
    .readText("endpoints")
    .split(/[\s,]+/)
    .filter(Boolean)
    .map((url) => url.replace(/\/$/, ""));
  const chainId = form.readText("chainId").toLowerCase();
  if (!/^([\da-f]{64})?$/.test(chainId)) throw new InvalidInputError("the chain id must have 64 hexadecimal digits");
  return { endpoints, chainId };
}

/** Returns a notice if the first node that answers serves another chain than `genesis`, or "". */
export async function describeReplacedChain({ endpoints, genesis }: ClientOptions): Promise<string> {
  const served = await fetchGenesis(endpoints, null).catch(() => genesis);
  if (areBytesEqual(served.chainId, genesis.chainId)) return "";
  return `A node now serves another chain, with the id ${bytesToHex(served.chainId)}. To use it, enter that id under Nodes.`;
}

/** Returns once a node has served the genesis. Other settings take effect through a reload. */
export async function connectToChain(): Promise<{ endpoints: string[]; genesis: Genesis }> {
  const form = new Form("connection");
  const openDialog = () => {
    form.getField("endpoints").value = loadConnection().endpoints.join("\n");
    form.getField("chainId").value = loadConnection().chainId;
    form.openDialog();
  };
  getElement("open-connection").onclick = openDialog;
  form.handleSubmit(async (signal) => {
    const settings = readSettings(form);
    const genesis = await loadGenesis(settings);
    signal.throwIfAborted();
    saveConnection({ ...settings, chainId: bytesToHex(genesis.chainId) });
    location.reload();
  });
  const settings = loadConnection();
  for (let attemptCount = 0; ; attemptCount++) {
    try {
      const genesis = await loadGenesis(settings);
      saveConnection({ ...settings, chainId: bytesToHex(genesis.chainId) });
      form.dialog.close();
      return { endpoints: settings.endpoints, genesis };
    } catch (error) {
      setNotice("outage-notice", `Not connected: ${describeError(error)}`);
      if (attemptCount === 0) openDialog();
      if (attemptCount === 0 && settings.endpoints.length > 0) form.showError(describeError(error));
    }
    await waitWhileVisible(RETRY_INTERVAL_MS);
  }
}
