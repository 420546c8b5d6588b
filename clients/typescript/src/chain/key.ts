import { platform } from "#platform";
import { areBytesEqual, bytesToHex, hexToBytes, generateRandomBytes } from "../encoding/bytes.js";
import { convertJson, parseJsonText } from "../encoding/json.js";
import { describeError, InvalidInputError, ProtocolError } from "../errors.js";
import type { Signer } from "../platform/types.js";

const SEED_BYTES = 32;
const KEY_FILE_VERSION = 1;
const KEY_FILE_SHAPE = { formatVersion: "u32", publicKey: "bytes32", privateKey: "string" } as const;

/** An Ed25519 private key. Neither logging nor `JSON.stringify` reveals its secret. */
export class Key {
  readonly publicKey: Uint8Array;
  readonly #seed: Uint8Array;
  readonly #signer: Signer;

  private constructor(seed: Uint8Array, signer: Signer) {
    this.publicKey = signer.publicKey;
    this.#seed = seed;
    this.#signer = signer;
  }

  static generateRandom(): Promise<Key> {
    return Key.importSeed(generateRandomBytes(SEED_BYTES));
  }

  static async importSeed(seed: Uint8Array): Promise<Key> {
    if (!(seed instanceof Uint8Array) || seed.length !== SEED_BYTES) {
      throw new InvalidInputError(`seed must be a Uint8Array of ${SEED_BYTES} bytes`);
    }
    const copy = Uint8Array.from(seed);
    return new Key(copy, await platform.createSigner(copy));
  }

  /** Parses the text of a file of `furrow keygen` or `formatFile`. */
  static async parseFile(text: string): Promise<Key> {
    try {
      const { formatVersion, publicKey, privateKey } = convertJson(KEY_FILE_SHAPE, parseJsonText(text));
      if (formatVersion !== KEY_FILE_VERSION) throw new ProtocolError(`unsupported format_version ${formatVersion}`);
      if (!/^[\da-f]{64}$/i.test(privateKey)) throw new ProtocolError("private_key must have 64 hexadecimal digits");
      const key = await Key.importSeed(hexToBytes(privateKey));
      if (!areBytesEqual(key.publicKey, publicKey)) throw new ProtocolError("public_key does not match private_key");
      return key;
    } catch (error) {
      throw new InvalidInputError(`invalid key file: ${describeError(error)}`);
    }
  }

  /** Returns the text of a key file, which contains the private key. */
  formatFile(): string {
    const members = {
      format_version: KEY_FILE_VERSION,
      public_key: bytesToHex(this.publicKey),
      private_key: bytesToHex(this.#seed),
    };
    return `${JSON.stringify(members, null, 2)}\n`;
  }

  signDigest(digest: Uint8Array): Uint8Array {
    return this.#signer.signDigest(digest);
  }
}
