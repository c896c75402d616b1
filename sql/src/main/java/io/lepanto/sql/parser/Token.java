package io.lepanto.sql.parser;

/**
 * A lexical unit.
 *
 * @param value the case-folded word, the unescaped content of a quoted token, or the source text
 * @param startIndex the index of the first {@code char} in the source
 * @param endIndex the index after the last {@code char} in the source
 * @param position the one-based index of the first code point, as errors report it
 */
record Token(Kind kind, String value, int startIndex, int endIndex, int position) {
  enum Kind {
    /** A keyword or an unquoted identifier. */
    WORD,
    QUOTED_IDENTIFIER,
    STRING,
    NUMBER,
    PARAMETER,
    OPERATOR,
    PUNCTUATION,
    END
  }

  /** Returns whether this token is the unquoted keyword, operator or punctuation {@code text}. */
  boolean matchesText(String text) {
    return isBare() && value.equals(text);
  }

  /** Returns the text of a keyword, operator or punctuation token, and "" for any other token. */
  String getBareText() {
    return isBare() ? value : "";
  }

  private boolean isBare() {
    return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION;
  }
}
