package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.analyzer.scope.AnalysisContext;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SystemTable;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.security.RelationComments;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes {@link RelationComments} for COMMENT, and for DDL that drops or renames their subjects.
 */
record CommentAnalyzer(PolicyEditor editor) {
  /** Bounds the size of a catalog row. */
  private static final int MAX_CHARACTERS_PER_RELATION = 256 << 10;

  /** Makes the relation a dependency of the statement, and returns the command tag. */
  static String resolveRelation(
      DefinitionStatement.Comment comment, AnalysisContext context, IndexAnalyzer indexes) {
    RelationName name = comment.relation();
    if ((comment.kindName().equals("index") ? indexes.findParent(name) : context.findRelation(name))
        == null) {
      throw AnalysisErrors.createUndefinedRelation(name);
    }
    return "COMMENT";
  }

  void applyDefinition(DefinitionStatement statement, AnalyzedDefinition definition) {
    if (statement instanceof DefinitionStatement.Comment comment) {
      setComment(comment, definition.dependencies().getLast());
    }
    for (CatalogChange change : definition.changes()) {
      Relation after = change.after();
      if (TemporaryNames.isTemporary(change.name())) {
        continue;
      }
      if (after == null) {
        editor.replaceEntry(RelationComments.formatKey(change.name()), null);
      } else if (change.before() != null) {
        keepComments(
            after,
            statement instanceof DefinitionStatement.Rename rename ? rename.newName() : null);
      } else if (statement instanceof DefinitionStatement.Rename rename) {
        putComments(after, editor.getInitialComments(rename.relation().name()));
      }
    }
  }

  private void setComment(DefinitionStatement.Comment comment, Relation relation) {
    if (relation instanceof SystemTable || TemporaryNames.isTemporary(relation.name())) {
      throw DatabaseException.createUnsupported(
          "a comment on a system table or a temporary relation");
    }
    editor.checkOwnership(relation);
    Map<String, String> texts = new TreeMap<>(editor.getInitialComments(relation.name()));
    texts.compute(
        resolvePart(comment, relation), (_, _) -> comment.text().isEmpty() ? null : comment.text());
    if (texts.values().stream().mapToLong(String::length).sum() > MAX_CHARACTERS_PER_RELATION) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the comments of relation \"%s\" can have at most %d characters"
              .formatted(relation.name(), MAX_CHARACTERS_PER_RELATION));
    }
    putComments(relation, texts);
  }

  private static String resolvePart(DefinitionStatement.Comment comment, Relation relation) {
    Identifier part = comment.part();
    if (comment.kindName().equals("index")) {
      return RelationComments.formatIndexKey(comment.relation().name());
    } else if (comment.kindName().equals(relation.getKindName())) {
      return RelationComments.RELATION_KEY;
    } else if (part == null) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s".formatted(relation.name(), comment.kindName()));
    } else if (comment.kindName().equals("column")) {
      return RelationComments.formatColumnKey(WritePlanner.resolveColumn(relation, part));
    }
    String key = RelationComments.formatConstraintKey(part.name());
    if (!RelationComments.describeParts(relation).containsKey(key)) {
      throw createError(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" for table \"%s\" does not exist"
              .formatted(part.name(), relation.name()));
    }
    return key;
  }

  /**
   * A part that {@code after} lacks now has {@code newName}, or has been dropped if that is null.
   */
  private void keepComments(Relation after, @Nullable String newName) {
    Set<String> keys = RelationComments.describeParts(after).keySet();
    Map<String, String> texts = new TreeMap<>();
    editor
        .getInitialComments(after.name())
        .forEach(
            (key, text) -> {
              if (keys.contains(key)) {
                texts.put(key, text);
              } else if (newName != null) {
                texts.put(RelationComments.renameKey(key, newName), text);
              }
            });
    putComments(after, texts);
  }

  private void putComments(Relation relation, Map<String, String> texts) {
    if (!texts.equals(editor.getInitialComments(relation.name()))) {
      editor.replaceEntry(
          RelationComments.formatKey(relation.name()),
          texts.isEmpty()
              ? null
              : new RelationComments(relation.name(), editor.allocateId(), texts));
    }
  }
}
