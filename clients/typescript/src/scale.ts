import { describeValue, InvalidInputError } from "./errors.js";
import { getMagnitude } from "./integers.js";

/** Converts exactly between decimal strings and multiples of 10^-`decimals`. */
export class Scale {
  constructor(
    private readonly name: string,
    readonly decimals: number,
    private readonly maxUnits: bigint,
  ) {}

  /** Throws InvalidInputError unless `text` is a positive multiple of the unit, within the chain's range. */
  parseDecimal(text: string): bigint {
    const match = typeof text === "string" ? /^(?=\.?\d)(\d{0,64})(?:\.(\d{0,64}))?$/.exec(text.trim()) : null;
    if (!match) {
      throw new InvalidInputError(`${this.name} must be a positive decimal string, got ${describeValue(text)}`);
    }
    const [, whole = "", fraction = ""] = match;
    if (/[1-9]/.test(fraction.slice(this.decimals))) {
      throw new InvalidInputError(`${this.name} ${text} is not a multiple of ${this.formatUnits(1)}`);
    }
    const units = BigInt(whole + fraction.slice(0, this.decimals).padEnd(this.decimals, "0"));
    if (units < 1n || units > this.maxUnits) {
      const range = `${this.formatUnits(1)} to ${this.formatUnits(this.maxUnits)}`;
      throw new InvalidInputError(`${this.name} ${text} is outside the range ${range}`);
    }
    return units;
  }

  formatUnits(units: bigint | number): string {
    const digits = String(getMagnitude(BigInt(units))).padStart(this.decimals + 1, "0");
    const whole = (units < 0 ? "-" : "") + digits.slice(0, digits.length - this.decimals);
    return this.decimals === 0 ? whole : `${whole}.${digits.slice(-this.decimals)}`;
  }
}
