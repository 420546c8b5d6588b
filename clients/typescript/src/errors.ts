/** The base class of this package's errors. */
export class FurrowError extends Error {
  override name = "FurrowError";
}

/** An argument is invalid. Nothing was sent. */
export class InvalidInputError extends FurrowError {
  override name = "InvalidInputError";
}

/** Bytes or JSON do not have the specified format. */
export class ProtocolError extends FurrowError {
  override name = "ProtocolError";
}

/** A proof is false or incomplete. */
export class ProofError extends FurrowError {
  override name = "ProofError";
}

/** No endpoint gave a valid and current answer. The message names the causes. */
export class UnavailableError extends FurrowError {
  override name = "UnavailableError";
}

/** The endpoints lack a block that the answer needs. Only a node with more history can give it. */
export class HistoryUnavailableError extends UnavailableError {
  override name = "HistoryUnavailableError";
}

export class ClientClosedError extends FurrowError {
  override name = "ClientClosedError";
}

/** Returns the messages of `error` and of its causes. */
export function describeError(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause === undefined ? error.message : `${error.message}: ${describeError(error.cause)}`;
}

const MAX_DESCRIBED_LENGTH = 200;

export function describeValue(value: unknown): string {
  if (value instanceof Uint8Array) return `${value.length} bytes`;
  if (typeof value === "string") return JSON.stringify(value.slice(0, MAX_DESCRIBED_LENGTH));
  if (typeof value === "number" || typeof value === "bigint") return `the ${typeof value} ${value}`;
  return value === null ? "null" : typeof value;
}

/** `options` is what remains after destructuring the known ones. An ignored cursor or range gives a wrong answer. */
export function rejectUnknownOptions(options: object): void {
  const [name] = Object.keys(options);
  if (name !== undefined) throw new InvalidInputError(`unknown option ${describeValue(name)}`);
}
