package io.lepanto.common.type;

/**
 * How values of a SQL type are held. Storage, hashing, sorting and the exchange see only this. The
 * natural order of a representation is the SQL order of every type that uses it.
 */
public enum Representation {
  /** A scalar is a {@link Long}. Floating-point values use order-preserving bits. */
  LONG,
  /** A scalar is a {@link java.math.BigDecimal}. */
  DECIMAL,
  /** A scalar is a {@link ByteString}. */
  BYTES
}
