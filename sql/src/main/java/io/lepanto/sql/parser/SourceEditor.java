package io.lepanto.sql.parser;

import io.lepanto.sql.ast.FromItem;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.catalog.TemporaryNames;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Replaces names in the stored text of a view or a constraint, and keeps the rest as written. */
public final class SourceEditor {
  private SourceEditor() {}

  /**
   * Replaces each possibly qualified column name that starts at a key of {@code textsByPosition}.
   */
  public static String replaceColumnNames(String sql, Map<Integer, String> textsByPosition) {
    return replaceTokens(
        sql,
        tokens -> {
          String replacement = textsByPosition.get(tokens.getPosition());
          if (replacement != null) {
            do {
              tokens.readLabel();
            } while (tokens.acceptTokens("."));
          }
          return replacement;
        });
  }

  /**
   * Replaces each FROM item whose relation name starts at one of {@code positions}. The replacement
   * may have {@code relationName} as its alias, so columns that it qualifies lose their schema.
   */
  public static String replaceTables(
      String sql,
      String relationName,
      Set<Integer> positions,
      Function<FromItem.Table, String> formatter) {
    return replaceTokens(
        sql,
        tokens -> {
          if (tokens.peekToken(1).matchesText(".")
              && tokens.peekToken(2).value().equals(relationName)
              && tokens.peekToken(3).matchesText(".")) {
            tokens.readToken();
            tokens.readToken();
            return "";
          }
          int nameDistance = tokens.isAt("table") ? 1 : 0;
          if (tokens.peekToken(nameDistance).matchesText("only")) {
            nameDistance += tokens.peekToken(nameDistance + 1).matchesText("(") ? 2 : 1;
          }
          if (!positions.contains(tokens.peekToken(nameDistance).position())) {
            return null;
          }
          String prefix = tokens.acceptTokens("table") ? "SELECT * FROM " : "";
          return prefix
              + formatter.apply(
                  new FromItem.Table(
                      tokens.readTableReference(), FromClauseParser.parseAlias(tokens)));
        });
  }

  /**
   * Returns whether a call in {@code sql} has a constant that may name the sequence {@code name}.
   */
  public static boolean usesSequence(@Nullable String sql, String name) {
    return sql != null && !replaceSequence(sql, name, "").equals(sql);
  }

  /**
   * Replaces each constant by which nextval, currval or setval may name the sequence {@code name}.
   */
  public static String replaceSequence(String sql, String name, String literal) {
    return replaceSequences(
        sql,
        used ->
            used.name().equals(TemporaryNames.removeSchema(name))
                    && (used.schema() == null
                        || TemporaryNames.getSchema(name).equals(used.schema()))
                ? literal
                : null);
  }

  /** Replaces each constant sequence name for which {@code replacer} returns a literal. */
  public static String replaceSequences(
      String sql, Function<RelationName, @Nullable String> replacer) {
    return replaceTokens(
        sql,
        tokens -> {
          int distance = -1;
          while (Set.of("(", "cast").contains(tokens.peekToken(distance).getBareText())) {
            distance--;
          }
          if (!tokens.isAtKind(Token.Kind.STRING)
              || !tokens.peekToken(distance).value().matches("(next|curr|set)val")) {
            return null;
          }
          String literal =
              replacer.apply(Identifiers.parseRelationName(tokens.peekToken().value(), 0));
          if (literal != null) {
            tokens.readToken();
          }
          return literal;
        });
  }

  /** {@code replacer} consumes tokens and returns their new text, or consumes none and null. */
  private static String replaceTokens(
      String sql, Function<TokenStream, @Nullable String> replacer) {
    TokenStream tokens = new TokenStream(sql);
    StringBuilder result = new StringBuilder();
    int copiedLength = 0;
    while (!tokens.isAtKind(Token.Kind.END)) {
      Token first = tokens.peekToken();
      String replacement = replacer.apply(tokens);
      if (replacement == null) {
        tokens.readToken();
      } else {
        appendSeparated(result, sql.substring(copiedLength, first.startIndex()));
        appendSeparated(result, replacement);
        copiedLength = first.startIndex() + tokens.getSourceSince(first).length();
      }
    }
    appendSeparated(result, sql.substring(copiedLength));
    return result.toString();
  }

  /** A quoted name needs no space beside a keyword, but its unquoted replacement does. */
  private static void appendSeparated(StringBuilder result, String text) {
    if (!result.isEmpty()
        && !text.isEmpty()
        && Character.isJavaIdentifierPart(result.charAt(result.length() - 1))
        && Character.isJavaIdentifierPart(text.charAt(0))) {
      result.append(' ');
    }
    result.append(text);
  }
}
