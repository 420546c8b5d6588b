/** Verifies pages of the state against a state hash, and decodes their rows (docs/state-proofs.md). */

import { platform } from "#platform";
import { areBytesEqual, decodeLittleEndian } from "../encoding/bytes.js";
import { type Multiproof, TABLE_LAYOUTS, type TableRows } from "../encoding/records.js";
import { resolveType } from "../encoding/types.js";
import { ProofError } from "../errors.js";

const PAGE_BYTES = 256;
const DIGEST_BYTES = 32;
const TREE_ARITY = 8;
const INNER_LEVEL_COUNT = 9;
const ZERO_DIGEST = new Uint8Array(DIGEST_BYTES);

function isZero(bytes: Uint8Array): boolean {
  return bytes.every((byte) => byte === 0);
}

function hashNode(node: Uint8Array): Uint8Array {
  return isZero(node) ? ZERO_DIGEST : platform.computeSha256(node);
}

function verifyMultiproof(stateHash: Uint8Array, { pages, siblingMasks, siblingDigests }: Multiproof): void {
  if (pages.some((page, index) => page.data.length !== PAGE_BYTES || page.index <= (pages[index - 1]?.index ?? -1))) {
    throw new ProofError(`expected state pages of ${PAGE_BYTES} bytes with ascending indexes`);
  }
  let digests = new Map(pages.map((page) => [page.index, hashNode(page.data)]));
  let maskCount = 0;
  let siblingOffset = 0;
  const node = new Uint8Array(TREE_ARITY * DIGEST_BYTES);

  function hashParent(parentIndex: number): Uint8Array {
    const mask = siblingMasks[maskCount++];
    if (mask === undefined) throw new ProofError("siblingMasks is too short");
    for (let child = 0; child < TREE_ARITY; child++) {
      let digest = digests.get(parentIndex * TREE_ARITY + child);
      if ((mask >> child) & 1) {
        if (digest) throw new ProofError("siblingMasks selects a node that the pages determine");
        digest = siblingDigests.subarray(siblingOffset, (siblingOffset += DIGEST_BYTES));
        if (isZero(digest)) throw new ProofError("siblingDigests is too short or has a zero digest");
      }
      node.set(digest ?? ZERO_DIGEST, child * DIGEST_BYTES);
    }
    return hashNode(node);
  }

  for (let level = 0; level < INNER_LEVEL_COUNT; level++) {
    const parentIndexes = new Set(Array.from(digests.keys(), (index) => Math.floor(index / TREE_ARITY)));
    digests = new Map(Array.from(parentIndexes, (index) => [index, hashParent(index)]));
  }
  const root = digests.get(0);
  const isConsumed = maskCount === siblingMasks.length && siblingOffset === siblingDigests.length;
  if (!isConsumed || digests.size !== 1 || !root || !areBytesEqual(root, stateHash)) {
    throw new ProofError(`${pages.length} state pages do not match the stateHash`);
  }
}

type FieldReader = (page: DataView, rowOffset: number) => Uint8Array | number | bigint;

function makeFieldReader(fieldOffset: number, typeName: string): FieldReader {
  const type = resolveType(typeName);
  const getBytes = (page: DataView, rowOffset: number, length: number) =>
    new Uint8Array(page.buffer, page.byteOffset + rowOffset + fieldOffset, length);
  if (type.kind === "bytes") return (page, rowOffset) => getBytes(page, rowOffset, type.length ?? 0).slice();
  if (type.kind !== "integer") throw new TypeError(`a table cannot have a field of type ${typeName}`);
  const readers: Record<string, FieldReader | undefined> = {
    u8: (page, rowOffset) => page.getUint8(rowOffset + fieldOffset),
    u16: (page, rowOffset) => page.getUint16(rowOffset + fieldOffset, true),
    u32: (page, rowOffset) => page.getUint32(rowOffset + fieldOffset, true),
    u64: (page, rowOffset) => page.getBigUint64(rowOffset + fieldOffset, true),
    i64: (page, rowOffset) => page.getBigInt64(rowOffset + fieldOffset, true),
  };
  return (
    readers[typeName] ??
    ((page, rowOffset) => {
      const unsigned = decodeLittleEndian(getBytes(page, rowOffset, type.bitCount / 8));
      const value = type.isSigned ? BigInt.asIntN(type.bitCount, unsigned) : unsigned;
      return type.isBigint ? value : Number(value);
    })
  );
}

const FIELD_READERS = Object.fromEntries(
  Object.entries(TABLE_LAYOUTS).map(([table, { fields }]) => [
    table,
    new Map(Object.entries(fields).map(([name, [offset, type]]) => [name, makeFieldReader(offset, type)])),
  ]),
) as Record<keyof TableRows, Map<string, FieldReader>>;

function decodeRow<T extends keyof TableRows>(table: T, page: DataView, rowOffset: number): TableRows[T] {
  const row: Record<string, unknown> = {};
  for (const [name, readField] of FIELD_READERS[table]) row[name] = readField(page, rowOffset);
  return row as unknown as TableRows[T];
}

/** The pages that have been proven under one state hash. */
export class StatePages {
  private readonly pages = new Map<number, DataView>();

  constructor(private readonly stateHash: Uint8Array) {}

  /** Throws ProofError for a false proof. */
  addPages(proof: Multiproof): void {
    verifyMultiproof(this.stateHash, proof);
    for (const { index, data } of proof.pages)
      this.pages.set(index, new DataView(data.buffer, data.byteOffset, PAGE_BYTES));
  }

  /** Throws ProofError if the row's page is not proven. */
  readRow<T extends keyof TableRows>(table: T, index: number): TableRows[T] {
    const { firstPage, capacity, recordSize } = TABLE_LAYOUTS[table];
    const rowsPerPage = Math.floor(PAGE_BYTES / recordSize);
    const page = this.pages.get(firstPage + Math.floor(index / rowsPerPage));
    if (!page || index >= capacity) throw new ProofError(`the proof lacks row ${index} of ${table}`);
    return decodeRow(table, page, (index % rowsPerPage) * recordSize);
  }

  /** Returns every proven row of `table` by its index, used or not. With `accountId`, only those of that `account`. */
  readRows<T extends keyof TableRows>(table: T, accountId?: number): Map<number, TableRows[T]> {
    const { firstPage, capacity, recordSize } = TABLE_LAYOUTS[table];
    const rowsPerPage = Math.floor(PAGE_BYTES / recordSize);
    const readAccountId = FIELD_READERS[table].get("account");
    const rows = new Map<number, TableRows[T]>();
    for (const [pageIndex, page] of this.pages) {
      if (pageIndex < firstPage) continue;
      const firstIndex = (pageIndex - firstPage) * rowsPerPage;
      const endIndex = Math.min(firstIndex + rowsPerPage, capacity);
      for (let index = firstIndex; index < endIndex; index++) {
        const rowOffset = (index - firstIndex) * recordSize;
        if (accountId === undefined || readAccountId?.(page, rowOffset) === accountId)
          rows.set(index, decodeRow(table, page, rowOffset));
      }
    }
    return rows;
  }
}
