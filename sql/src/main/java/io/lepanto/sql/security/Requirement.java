package io.lepanto.sql.security;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.catalog.Relation;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A privilege that a statement needs.
 *
 * @param columnIndexes the columns that it uses; if there are none, any column suffices
 * @param viewName the view whose owner needs the privilege, or null for the session's role
 */
public record Requirement(
    Relation relation, Privilege privilege, Set<Integer> columnIndexes, @Nullable String viewName) {
  public DatabaseException createDenial() {
    return new DatabaseException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied for %s %s".formatted(relation.getKindName(), relation.name()))
        .withField(
            ErrorField.DETAIL,
            viewName == null
                ? "The statement needs the %s privilege.".formatted(privilege)
                : "The owner of view %s needs the %s privilege.".formatted(viewName, privilege));
  }
}
