/** What the page keeps in the browser's local storage. */

import { bytesToHex, type Genesis, hexToBytes, Key } from "./client.js";

export interface ConnectionSettings {
  endpoints: string[];
  /** It is "" until the user or the first node has named one. */
  chainId: string;
}

export interface Credentials {
  tradeKey: Key;
  /** It is null until the user has named the account. */
  owner: Uint8Array | null;
}

/** The directory of this page, which is a node's API URL if a node serves it. */
export const BASE_URL = new URL(".", location.href).href.replace(/\/$/, "");
export const IS_SERVED = location.protocol !== "file:";
const CONNECTION_ITEM = `furrow.connection.${BASE_URL}`;

export function loadConnection(): ConnectionSettings {
  const text = localStorage.getItem(CONNECTION_ITEM);
  return text ? (JSON.parse(text) as ConnectionSettings) : { endpoints: IS_SERVED ? [BASE_URL] : [], chainId: "" };
}

export function saveConnection(settings: ConnectionSettings): void {
  localStorage.setItem(CONNECTION_ITEM, JSON.stringify(settings));
}

function getItemName(genesis: Genesis, name: "tradeKey" | "owner"): string {
  return `furrow.${name}.${bytesToHex(genesis.chainId)}`;
}

/** Creates this chain's trade key if there is none. */
export async function loadCredentials(genesis: Genesis): Promise<Credentials> {
  const newKeyText = (await Key.generateRandom()).formatFile();
  const keyText = localStorage.getItem(getItemName(genesis, "tradeKey")) ?? newKeyText;
  localStorage.setItem(getItemName(genesis, "tradeKey"), keyText);
  const owner = localStorage.getItem(getItemName(genesis, "owner"));
  return { tradeKey: await Key.parseFile(keyText), owner: owner ? hexToBytes(owner) : null };
}

/** False once another tab has changed or deleted them. */
export function areCredentialsStored(genesis: Genesis, { tradeKey, owner }: Credentials): boolean {
  return (
    localStorage.getItem(getItemName(genesis, "tradeKey")) === tradeKey.formatFile() &&
    localStorage.getItem(getItemName(genesis, "owner")) === (owner && bytesToHex(owner))
  );
}

export function saveOwner(genesis: Genesis, owner: Uint8Array): void {
  localStorage.setItem(getItemName(genesis, "owner"), bytesToHex(owner));
}

export function deleteCredentials(genesis: Genesis): void {
  for (const name of ["tradeKey", "owner"] as const) localStorage.removeItem(getItemName(genesis, name));
}
