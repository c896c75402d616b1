package io.lepanto.catalog;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.parser.CatalogSql;
import io.lepanto.sql.parser.Identifiers;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.Privilege;
import io.lepanto.sql.security.Requirement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a statement may do with sequences. It travels with a dataflow.
 *
 * @param entriesByName by {@link CatalogSql#formatQualifiedName}
 * @param sessionValues see {@link StatementSequences.Effects}
 */
public record SequenceScope(
    Map<String, Entry> entriesByName, Map<Long, Long> sessionValues, boolean isReadOnly) {
  /** A sequence, and the privileges that the session's role has on it. */
  public record Entry(SequenceDescriptor sequence, List<Privilege> privileges) {
    public static Entry create(
        SequenceDescriptor sequence, AccessPolicy policy, Principal principal) {
      return new Entry(
          sequence,
          principal.isSuperuser()
              ? Privilege.FOR_SEQUENCES
              : Privilege.FOR_SEQUENCES.stream()
                  .filter(privilege -> policy.hasPrivilege(principal, sequence.name(), privilege))
                  .toList());
    }

    /** Returns the sequence, or fails with 42501 unless the role has one of two privileges. */
    SequenceDescriptor requirePrivilege(Privilege privilege, Privilege alternative) {
      if (!privileges.contains(privilege) && !privileges.contains(alternative)) {
        throw new Requirement(sequence, privilege, Set.of(), null).createDenial();
      }
      return sequence;
    }
  }

  /** Returns the sequence with a name in SQL syntax or with an OID, or fails with 42P01. */
  Entry resolveName(String text) {
    Entry exact = entriesByName.get(text);
    if (exact != null) {
      return exact;
    }
    RelationName name = Identifiers.parseRelationName(text, AnalysisErrors.NO_POSITION);
    return (name.schema() == null
            ? Stream.of(TemporaryNames.SCHEMA_ALIAS, Catalog.USER_SCHEMA)
            : Stream.of(
                name.schema().startsWith(TemporaryNames.PREFIX)
                    ? TemporaryNames.SCHEMA_ALIAS
                    : name.schema()))
        .flatMap(
            schema ->
                Stream.ofNullable(
                    entriesByName.get(schema + "." + Identifiers.quoteIdentifier(name.name()))))
        .findFirst()
        .or(
            () ->
                entriesByName.values().stream()
                    .filter(entry -> Long.toString(entry.sequence.id()).equals(text))
                    .findFirst())
        .orElseThrow(() -> AnalysisErrors.createUndefinedRelation(name));
  }

  void checkWritable(String functionName) {
    if (isReadOnly) {
      throw new DatabaseException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s() in a read-only transaction".formatted(functionName));
    }
  }
}
