package io.lepanto.sql.catalog;

import io.lepanto.sql.catalog.TableDescriptor.ColumnDescriptor;
import java.util.List;

/** A read-only table whose rows the session supplies, such as {@code pg_catalog.pg_class}. */
public record SystemTable(String schema, String name, List<ColumnDescriptor> columns)
    implements Relation {
  /** Ends the name of a table that holds the rows of a function without arguments. */
  public static final String FUNCTION_SUFFIX = "()";

  /** Returns the name of the plan's {@code GatewayInput} for this table. */
  public String getQualifiedName() {
    return schema + "." + name;
  }
}
