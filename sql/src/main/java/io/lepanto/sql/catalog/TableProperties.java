package io.lepanto.sql.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What ties a table to other relations, and a temporary table to its transactions. */
public record TableProperties(
    List<OwnedSequence> ownedSequences, List<ForeignKey> foreignKeys, CommitAction commitAction) {
  public static final TableProperties NONE =
      new TableProperties(List.of(), List.of(), CommitAction.PRESERVE_ROWS);

  /** A sequence that is dropped together with the column at {@code columnIndex}. */
  public record OwnedSequence(String name, int columnIndex, Identity identity) {}

  /** The GENERATED clause of a column. A serial column has none, but a default instead. */
  public enum Identity {
    NONE,
    ALWAYS,
    BY_DEFAULT
  }

  /** The ON COMMIT clause. */
  public enum CommitAction {
    PRESERVE_ROWS,
    DELETE_ROWS,
    DROP
  }

  /** Returns the sequence of an identity column, or null for any other column. */
  public @Nullable OwnedSequence findIdentity(int columnIndex) {
    return ownedSequences.stream()
        .filter(owned -> owned.columnIndex == columnIndex && owned.identity != Identity.NONE)
        .findFirst()
        .orElse(null);
  }

  public TableProperties withOwnedSequences(List<OwnedSequence> newSequences) {
    return new TableProperties(List.copyOf(newSequences), foreignKeys, commitAction);
  }

  public TableProperties withForeignKeys(List<ForeignKey> newKeys) {
    return new TableProperties(ownedSequences, List.copyOf(newKeys), commitAction);
  }
}
