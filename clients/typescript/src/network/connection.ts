import { platform } from "#platform";
import { decodeValue } from "../encoding/decoder.js";
import { encodeValue } from "../encoding/encoder.js";
import type { ClientFrame, ServerFrame, ValidatorSignature } from "../encoding/records.js";
import { ProtocolError, UnavailableError } from "../errors.js";
import type { Socket } from "../platform/types.js";
import { addAbortListener } from "./abort.js";

const SUBPROTOCOL = "furrow.binary.v1";
const MAX_UNREAD_BYTES = 16 << 20;
/** Counted for each unread message, so that empty ones are limited too. */
const MESSAGE_OVERHEAD_BYTES = 256;

/** One WebSocket with one reader. It closes if more than MAX_UNREAD_BYTES are unread, or when `signal` is aborted. */
export class Connection {
  /** The Unix time at which the last frame that was read had arrived. */
  arrivalTimeMs = 0;
  private readonly socket: Socket;
  private readonly removeAbortListener: (() => void) | undefined;
  private readonly unsent: Uint8Array[] = [];
  private readonly unread: { bytes: Uint8Array; arrivalTimeMs: number }[] = [];
  private unreadBytes = 0;
  private lastSignatures: ValidatorSignature[] = [];
  private closeReason: Error | undefined;
  private wakeReader: (() => void) | undefined;

  constructor(
    readonly url: string,
    protected readonly signal: AbortSignal,
    finalityIntervalMs = 0,
  ) {
    this.socket = platform.openSocket(`${url.replace(/^http/, "ws")}/v1/ws`, SUBPROTOCOL);
    this.socket.binaryType = "arraybuffer";
    this.socket.onopen = () => this.flushFrames();
    this.socket.onmessage = ({ data }) => this.enqueueMessage(data);
    this.socket.onerror = (event) => {
      this.close(new UnavailableError("the WebSocket failed", { cause: (event as Partial<ErrorEvent>).message }));
    };
    this.socket.onclose = ({ code }) => this.close(new UnavailableError(`the WebSocket closed with code ${code}`));
    this.sendFrame({ type: "configure", finalityIntervalMs, bookIntervalMs: 0, omitRepeatedSignatures: true });
    this.removeAbortListener = addAbortListener(signal, () => this.close());
  }

  get hasUnreadFrames(): boolean {
    return this.unread.length > 0;
  }

  sendFrame(frame: ClientFrame): void {
    if (this.closeReason) return;
    this.unsent.push(encodeValue("ClientFrame", frame));
    if (this.socket.readyState === this.socket.OPEN) this.flushFrames();
  }

  /** Frames that arrived before the connection closed are still returned. A timeout closes the connection. */
  async readFrame(timeoutMs: number): Promise<ServerFrame> {
    if (!this.hasUnreadFrames && !this.closeReason) {
      const timer = setTimeout(
        () => this.close(new UnavailableError("timeout of the WebSocket")),
        Math.max(0, timeoutMs),
      );
      await new Promise<void>((resolve) => (this.wakeReader = resolve));
      clearTimeout(timer);
    }
    this.signal.throwIfAborted();
    const message = this.unread.shift();
    if (!message) throw this.closeReason ?? new TypeError("a connection has two readers");
    this.unreadBytes -= message.bytes.length + MESSAGE_OVERHEAD_BYTES;
    this.arrivalTimeMs = message.arrivalTimeMs;
    return this.restoreSignatures(decodeValue("ServerFrame", message.bytes));
  }

  close(reason: Error = new UnavailableError("the client closed the WebSocket")): void {
    if (this.closeReason) return;
    this.closeReason = reason;
    this.removeAbortListener?.();
    // A closing handshake with a silent node would keep a Node.js process alive.
    if (this.socket.terminate) this.socket.terminate();
    else this.socket.close();
    this.wakeReader?.();
  }

  private flushFrames(): void {
    for (const bytes of this.unsent.splice(0)) this.socket.send(bytes as Uint8Array<ArrayBuffer>);
  }

  private enqueueMessage(data: unknown): void {
    if (this.closeReason) return;
    if (!(data instanceof ArrayBuffer)) {
      this.close(new ProtocolError("expected a binary WebSocket message, got text"));
    } else if (this.unreadBytes > MAX_UNREAD_BYTES) {
      this.close(new UnavailableError(`more than ${MAX_UNREAD_BYTES} bytes of frames are unread`));
    } else {
      this.unread.push({ bytes: new Uint8Array(data), arrivalTimeMs: Date.now() });
      this.unreadBytes += data.byteLength + MESSAGE_OVERHEAD_BYTES;
      this.wakeReader?.();
    }
  }

  /** Reverses `omitRepeatedSignatures`. Signatures of other vote data then fail the verification. */
  private restoreSignatures(frame: ServerFrame): ServerFrame {
    const proof = frame.type === "stream" ? frame.proof : frame;
    if (proof && "finality" in proof) {
      const { certificate } = proof.finality;
      if (certificate.signatures.length === 0) certificate.signatures = this.lastSignatures;
      this.lastSignatures = certificate.signatures;
    }
    return frame;
  }
}
