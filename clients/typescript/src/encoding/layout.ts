/** The types of the generated layouts. A type expression is written as in docs/encoding.md: `u64`, `Event[]`, `u16?`. */

export interface RecordLayout {
  kind: "record";
  fields: Record<string, string>;
  /** The value of `type`, if the record is an alternative of a variant. */
  tag?: string;
}

export interface EnumerationLayout {
  kind: "enumeration";
  values: string[];
  /** A value from a later release is decoded as "unknown". */
  isExtensible?: boolean;
}

export interface VariantLayout {
  kind: "variant";
  alternatives: Record<string, string>;
  /** From this index on, an alternative has a stamp count and a length prefix. */
  firstDelimitedIndex?: number;
}

export type TypeLayout = RecordLayout | EnumerationLayout | VariantLayout;

export interface TableLayout {
  firstPage: number;
  capacity: number;
  recordSize: number;
  fields: Record<string, [offset: number, type: string]>;
}
