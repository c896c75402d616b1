package io.lepanto.catalog.system;

import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TemporaryNames;

/** A row of pg_namespace. */
record Namespace(long oid, String name) {
  static final Namespace SYSTEM = new Namespace(11, Catalog.SYSTEM_SCHEMA);
  static final Namespace USER = new Namespace(2200, Catalog.USER_SCHEMA);
  static final Namespace INFORMATION = new Namespace(13_000, "information_schema");

  /** A session sees no other temporary schema than its own, so they can all have this OID. */
  private static final long TEMPORARY_OID = 13_001;

  static Namespace getForRelation(Relation relation) {
    if (relation instanceof SystemTable table) {
      return table.schema().equals(SYSTEM.name) ? SYSTEM : INFORMATION;
    }
    String qualifier = TemporaryNames.getQualifier(relation.name());
    return qualifier.isEmpty()
        ? USER
        : new Namespace(TEMPORARY_OID, qualifier.substring(0, qualifier.length() - 1));
  }

  boolean isTemporary() {
    return oid == TEMPORARY_OID;
  }
}
