package io.lepanto.sql.parser;

import io.lepanto.sql.ast.CursorStatement;
import io.lepanto.sql.ast.CursorStatement.Direction;

/** Parses DECLARE, FETCH, MOVE and CLOSE. */
record CursorParser(TokenStream tokens, QueryParser queries) {
  CursorStatement parseStatement() {
    return switch (tokens.readLabel()) {
      case "declare" -> parseDeclare();
      case "close" ->
          new CursorStatement.Close(
              tokens.acceptTokens("all") ? null : tokens.readIdentifier().name());
      case String keyword -> parseFetch(keyword.equals("move"));
    };
  }

  private CursorStatement parseDeclare() {
    String name = tokens.readIdentifier().name();
    boolean isBinary = false;
    boolean isNoScroll = false;
    while (!tokens.acceptTokens("cursor")) {
      tokens.refuseFeature(tokens.isAt("scroll"), "a SCROLL cursor");
      if (tokens.acceptTokens("no", "scroll")) {
        isNoScroll = true;
      } else {
        isBinary |= tokens.expectAny("binary", "asensitive", "insensitive").equals("binary");
      }
    }
    boolean isHoldable =
        !tokens.acceptTokens("without", "hold") && tokens.acceptTokens("with", "hold");
    tokens.expectTokens("for");
    return new CursorStatement.Declare(
        name, queries.parseQuery(), isBinary, isNoScroll, isHoldable);
  }

  private CursorStatement parseFetch(boolean isMove) {
    // A keyword at the end of the statement is the cursor's name.
    boolean hasKeyword =
        !tokens.peekToken(1).matchesText(";") && tokens.peekToken(1).kind() != Token.Kind.END;
    String keyword = hasKeyword ? tokens.peekToken().getBareText() : "";
    if (hasKeyword) {
      tokens.acceptAny(
          "next", "prior", "first", "last", "absolute", "relative", "forward", "backward");
    }
    Direction direction =
        switch (keyword) {
          case "first", "last", "absolute" -> Direction.ABSOLUTE;
          case "relative" -> Direction.RELATIVE;
          default -> Direction.FORWARD;
        };
    long count =
        switch (keyword) {
          case "next", "first" -> 1;
          case "prior", "last" -> -1;
          case "absolute", "relative" -> readSignedInteger();
          case "backward" -> -parseRowCount();
          default -> parseRowCount();
        };
    tokens.acceptAny("from", "in");
    return new CursorStatement.Fetch(tokens.readIdentifier().name(), direction, count, isMove);
  }

  private long parseRowCount() {
    if (tokens.acceptTokens("all")) {
      return Long.MAX_VALUE;
    }
    return tokens.isAtKind(Token.Kind.NUMBER) || tokens.isAt("-") || tokens.isAt("+")
        ? readSignedInteger()
        : 1;
  }

  private int readSignedInteger() {
    tokens.acceptTokens("+");
    return tokens.readInteger();
  }
}
