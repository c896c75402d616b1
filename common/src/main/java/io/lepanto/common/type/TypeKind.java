package io.lepanto.common.type;

/** A SQL type without its modifiers. */
public enum TypeKind {
  /** The type of a string literal, NULL or parameter until the analyzer resolves it. */
  UNKNOWN("unknown", 705, Representation.BYTES),
  /** 0 or 1. */
  BOOLEAN("boolean", 16, Representation.LONG),
  SMALLINT("smallint", 21, Representation.LONG),
  INTEGER("integer", 23, Representation.LONG),
  BIGINT("bigint", 20, Representation.LONG),
  NUMERIC("numeric", 1700, Representation.DECIMAL),
  /** Widened to a double and encoded by {@link Values#encodeDouble}. */
  REAL("real", 700, Representation.LONG),
  /** Encoded by {@link Values#encodeDouble}. */
  DOUBLE("double precision", 701, Representation.LONG),
  /** UTF-8. */
  TEXT("text", 25, Representation.BYTES),
  VARCHAR("character varying", 1043, Representation.BYTES),
  /** UTF-8 without trailing spaces, which the output functions restore. */
  CHAR("character", 1042, Representation.BYTES),
  BYTEA("bytea", 17, Representation.BYTES),
  UUID("uuid", 2950, Representation.BYTES),
  /** Days since 2000-01-01. */
  DATE("date", 1082, Representation.LONG),
  /** Microseconds since 2000-01-01 00:00. */
  TIMESTAMP("timestamp without time zone", 1114, Representation.LONG),
  /** Microseconds since 2000-01-01 00:00 UTC. */
  TIMESTAMPTZ("timestamp with time zone", 1184, Representation.LONG),
  INTERVAL("interval", 1186, Representation.BYTES),
  /** A one-dimensional array. Its OID depends on the element type. */
  ARRAY("anyarray", 2277, Representation.BYTES),
  /** Microseconds since midnight, up to 24 hours. */
  TIME("time without time zone", 1083, Representation.LONG),
  /** Valid JSON in UTF-8, as it was written. */
  JSON("json", 114, Representation.BYTES),
  /** Valid JSON in UTF-8, in the normal form that is also its output. */
  JSONB("jsonb", 3802, Representation.BYTES),
  /** An identifier in the system tables, held like text. */
  NAME("name", 19, Representation.BYTES),
  /** A one-character code in the system tables, held like text. */
  CODE("\"char\"", 18, Representation.BYTES),
  /** An unsigned 32-bit object id. */
  OID("oid", 26, Representation.LONG),
  REGCLASS("regclass", 2205, Representation.BYTES),
  REGNAMESPACE("regnamespace", 4089, Representation.BYTES),
  REGPROC("regproc", 24, Representation.BYTES),
  REGPROCEDURE("regprocedure", 2202, Representation.BYTES),
  REGROLE("regrole", 4096, Representation.BYTES),
  REGTYPE("regtype", 2206, Representation.BYTES);

  private final String sqlName;
  private final int oid;
  private final Representation representation;

  TypeKind(String sqlName, int oid, Representation representation) {
    this.sqlName = sqlName;
    this.oid = oid;
    this.representation = representation;
  }

  public String getSqlName() {
    return sqlName;
  }

  public int getOid() {
    return oid;
  }

  public Representation getRepresentation() {
    return representation;
  }

  /** Returns whether a value is an {@link ObjectReference}. */
  public boolean isObjectReference() {
    return compareTo(REGCLASS) >= 0 && compareTo(REGTYPE) <= 0;
  }
}
