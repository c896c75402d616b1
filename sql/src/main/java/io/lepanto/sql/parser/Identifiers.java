package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.RelationName;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's rules for identifiers: reserved words, truncation and quoting. */
public final class Identifiers {
  private static final Pattern PLAIN_IDENTIFIER = Pattern.compile("[a-z_][a-z0-9_]*");
  private static final Pattern LIST_ELEMENT = Pattern.compile("(?:\"[^\"]*+\")++|[^\\s,\"]++");
  private static final Pattern UPPER_CASE = Pattern.compile("[A-Z]+");
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("(?:%1$s\\.)?%1$s".formatted("\\s*+((?:\"[^\"]*+\")++|[^\\s.\"]++)\\s*+"));

  /** Words that are never a name unless they are quoted or follow AS or a period. */
  private static final Set<String> RESERVED_WORDS =
      splitWords(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column
          constraint create current_catalog current_date current_role current_time
          current_timestamp current_user default deferrable desc distinct do else end except false
          fetch for foreign from grant group having in initially intersect into lateral leading
          limit localtime localtimestamp not null offset on only or order placing primary
          references returning select session_user some symmetric table then to trailing true union
          unique user using variadic when where window with""");

  /** Words that may name a function or a type, but not a table or a column. */
  private static final Set<String> FUNCTION_ONLY_WORDS =
      splitWords(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner
          is isnull join left like natural notnull outer overlaps right similar tablesample
          verbose""");

  /** Words that PostgreSQL's grammar treats as types or functions, and that it therefore quotes. */
  private static final Set<String> SYNTAX_WORDS =
      splitWords(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float
          greatest grouping inout int integer interval least national nchar none normalize nullif
          numeric out overlay position precision real row setof smallint substring time timestamp
          treat trim values varchar""");

  /** Functions that Lepanto lacks, whose arguments have a syntax of their own. */
  static final Set<String> UNSUPPORTED_CALL_WORDS =
      splitWords(
          """
          json json_array json_arrayagg json_exists json_object json_objectagg json_query
          json_scalar json_serialize json_table json_value merge_action xmlattributes xmlconcat
          xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize
          xmltable""");

  /** Words that need AS to be the alias of a select item. */
  private static final Set<String> NON_LABEL_WORDS =
      splitWords(
          """
          array as char character create day except fetch filter for from grant group having hour
          intersect into isnull limit minute month notnull offset on order over overlaps precision
          returning second to union varying where window with within without year""");

  private Identifiers() {}

  static Set<String> splitWords(String words) {
    return Set.of(words.split("\\s+"));
  }

  static boolean isColumnName(String word) {
    return isFunctionName(word) && !FUNCTION_ONLY_WORDS.contains(word);
  }

  static boolean isFunctionName(String word) {
    return !RESERVED_WORDS.contains(word);
  }

  public static boolean isBareLabel(String word) {
    return !NON_LABEL_WORDS.contains(word);
  }

  /** Returns SQL text that parses to {@code name}, with quotes only if they are needed. */
  public static String quoteIdentifier(String name) {
    if (PLAIN_IDENTIFIER.matcher(name).matches()
        && isColumnName(name)
        && !SYNTAX_WORDS.contains(name)
        && !UNSUPPORTED_CALL_WORDS.contains(name)) {
      return name;
    }
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns the longest prefix of {@code name} whose UTF-8 form fits in {@code maxBytes}. */
  public static String truncateIdentifier(String name, int maxBytes) {
    if (name.length() * 3 <= maxBytes) {
      return name;
    }
    CharBuffer characters = CharBuffer.wrap(name);
    StandardCharsets.UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(maxBytes), true);
    return name.substring(0, characters.position());
  }

  /**
   * Parses the text of a regclass value, in which a name needs quotes only to keep its case or a
   * period.
   */
  public static RelationName parseRelationName(String text, int position) {
    Matcher parts = QUALIFIED_NAME.matcher(text);
    if (!parts.matches()) {
      throw new DatabaseException(SqlState.INVALID_NAME, "invalid name syntax");
    }
    return new RelationName(
        parts.group(1) == null ? null : unquoteName(parts.group(1)),
        unquoteName(parts.group(2)),
        position);
  }

  private static String unquoteName(String text) {
    return truncateIdentifier(
        text.startsWith("\"")
            ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
            : UPPER_CASE
                .matcher(text)
                .replaceAll(letters -> letters.group().toLowerCase(Locale.ROOT)),
        SyntaxLimits.MAX_IDENTIFIER_BYTES);
  }

  /** Returns each word that is not a plain name everywhere, with its code in pg_get_keywords. */
  public static Map<String, String> mapKeywordCategories() {
    Map<String, String> categories = new TreeMap<>();
    NON_LABEL_WORDS.forEach(word -> categories.put(word, "U"));
    UNSUPPORTED_CALL_WORDS.forEach(word -> categories.put(word, "C"));
    SYNTAX_WORDS.forEach(word -> categories.put(word, "C"));
    FUNCTION_ONLY_WORDS.forEach(word -> categories.put(word, "T"));
    RESERVED_WORDS.forEach(word -> categories.put(word, "R"));
    return categories;
  }

  /** Returns the distinct names of a list in which commas separate possibly quoted names. */
  public static List<String> parseNameList(String list) {
    return LIST_ELEMENT
        .matcher(list)
        .results()
        .map(element -> unquoteName(element.group()))
        .distinct()
        .toList();
  }
}
