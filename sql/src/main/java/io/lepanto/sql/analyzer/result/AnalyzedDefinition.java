package io.lepanto.sql.analyzer.result;

import io.lepanto.common.error.ErrorReport;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.plan.ReferenceCheck;
import io.lepanto.sql.security.SecurityEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of a DDL statement. The session applies it in one transaction, in this order:
 *
 * <ol>
 *   <li>It writes the catalog row of each change, and creates or alters the {@linkplain
 *       Relation#getStoredSchemas stored schemas} of {@code after}, matched by table id.
 *   <li>It runs {@code load}, and then {@code validations}.
 *   <li>It drops the stored schemas that only {@code before} has.
 * </ol>
 *
 * @param commandTag such as "CREATE TABLE"; the tag "SELECT" takes the row count of {@code load}
 * @param load a statement that fills or validates the new tables
 * @param dependencies the relations that must still be as they were analyzed when this commits
 * @param notices messages for the client, such as that IF EXISTS skipped a table
 * @param securityChanges the roles and access lists that are written together with {@code changes}
 * @param stagedTables if not empty, the change can be made while others write: these are changed
 *     tables as they were before, with their new indexes invalid and their new constraints pending.
 *     {@code load} then only fills those indexes.
 */
public record AnalyzedDefinition(
    String commandTag,
    List<CatalogChange> changes,
    @Nullable AnalyzedStatement load,
    List<Relation> dependencies,
    List<String> notices,
    List<SecurityEntry.Change> securityChanges,
    List<Validation> validations,
    List<TableDescriptor> stagedTables) {

  /** Creates a change of the catalog alone. */
  public AnalyzedDefinition(
      String commandTag,
      List<CatalogChange> changes,
      List<Relation> dependencies,
      List<String> notices,
      List<SecurityEntry.Change> securityChanges) {
    this(commandTag, changes, null, dependencies, notices, securityChanges, List.of(), List.of());
  }

  /**
   * Fails the statement with {@code error}, or else that of {@code foreignKey}, if the query {@code
   * violations} returns a row.
   */
  public record Validation(
      AnalyzedStatement violations,
      @Nullable ErrorReport error,
      ReferenceCheck.@Nullable Description foreignKey) {}

  /** The old and new content of one catalog row. Null means that the row is absent. */
  public record CatalogChange(String name, @Nullable Relation before, @Nullable Relation after) {}
}
