package io.lepanto.sql.catalog;

import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import java.util.List;

/** A read-only table whose rows the session supplies, such as {@code pg_catalog.pg_class}. */
public record SystemTable(String schema, String name, List<ColumnDescriptor> columns)
    implements Relation {

  /** Returns the name of the plan's {@code GatewayInput} for this table. */
  public String getQualifiedName() {
    return schema + "." + name;
  }
}
