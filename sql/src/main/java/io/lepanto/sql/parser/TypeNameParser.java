package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.parser.Token.Kind;
import java.util.List;
import java.util.Set;

/** Parses type names, and maps the SQL standard's keywords to PostgreSQL's internal names. */
final class TypeNameParser {
  static final Set<String> INTERVAL_FIELDS =
      Identifiers.splitWords("year month day hour minute second");

  private static final int REAL_PRECISION_BITS = 24;
  private static final int DOUBLE_PRECISION_BITS = 53;

  private final TokenStream tokens;

  TypeNameParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  /** Returns whether the next tokens start a constant such as {@code DATE '2000-01-01'}. */
  boolean isAtTypedLiteral() {
    if (!tokens.isAtFunctionName()) {
      return false;
    }
    Token second = tokens.peekToken(1);
    if (second.kind() == Kind.STRING) {
      return true;
    }
    return switch (tokens.peekToken().getBareText()) {
      case "double" -> second.matchesText("precision");
      case "character", "char" -> second.matchesText("varying") || second.matchesText("(");
      case "varchar", "numeric", "decimal", "float", "interval" -> second.matchesText("(");
      case "timestamptz" ->
          second.matchesText("(")
              && tokens.peekToken(3).matchesText(")")
              && tokens.peekToken(4).kind() == Kind.STRING;
      case "timestamp", "time" ->
          second.matchesText("(")
              || ((second.matchesText("with") || second.matchesText("without"))
                  && tokens.peekToken(2).matchesText("time"));
      default -> false;
    };
  }

  TypeName parseTypeName() {
    TypeName type = parseElementType();
    tokens.refuseFeature(
        type.name().equals("interval") && tokens.isAtAny(INTERVAL_FIELDS),
        "an interval type with fields");
    boolean isArray = tokens.acceptTokens("array");
    while (tokens.acceptTokens("[")) {
      if (!tokens.isAt("]")) {
        tokens.readInteger(); // PostgreSQL does not enforce a declared array size either.
      }
      tokens.expectTokens("]");
      isArray = true;
    }
    return new TypeName(type.name(), type.modifiers(), isArray, type.position());
  }

  TypeName parseElementType() {
    int position = tokens.getPosition();
    if (!tokens.isAtFunctionName()) {
      throw tokens.createSyntaxError();
    }
    boolean isQualified = tokens.acceptTokens("pg_catalog", ".");
    boolean isKeyword = !isQualified && tokens.isAtKind(Kind.WORD);
    String name = isKeyword ? readKeywordName() : tokens.readLabel();
    tokens.refuseFeature(tokens.isAt("."), "a type outside pg_catalog");
    List<Integer> modifiers =
        tokens.isAt("(") ? tokens.parseParenthesizedList(tokens::readInteger) : List.of();
    if (isKeyword && name.equals("float")) {
      return new TypeName(chooseFloatType(modifiers, position), List.of(), false, position);
    }
    if (isKeyword && name.equals("character")) {
      // CHAR means CHAR(1), except as the type of a constant.
      boolean hasDefaultLength = modifiers.isEmpty() && !tokens.isAtKind(Kind.STRING);
      return new TypeName("bpchar", hasDefaultLength ? List.of(1) : modifiers, false, position);
    }
    if (name.equals("timestamp") || name.equals("time")) {
      if (tokens.acceptTokens("with", "time", "zone")) {
        name += "tz";
      } else {
        tokens.acceptTokens("without", "time", "zone");
      }
    }
    return new TypeName(name, modifiers, false, position);
  }

  private String readKeywordName() {
    String keyword = tokens.readLabel();
    return switch (keyword) {
      case "smallint" -> "int2";
      case "int", "integer" -> "int4";
      case "bigint" -> "int8";
      case "real" -> "float4";
      case "double" -> tokens.acceptTokens("precision") ? "float8" : keyword;
      case "decimal", "dec" -> "numeric";
      case "boolean" -> "bool";
      case "bit" -> tokens.acceptTokens("varying") ? "varbit" : keyword;
      case "national", "nchar" -> throw tokens.createUnsupported("type national character");
      case "char", "character" -> tokens.acceptTokens("varying") ? "varchar" : "character";
      default -> keyword;
    };
  }

  private static String chooseFloatType(List<Integer> modifiers, int position) {
    int precisionBits = modifiers.isEmpty() ? DOUBLE_PRECISION_BITS : modifiers.getFirst();
    if (modifiers.size() > 1 || precisionBits < 1 || precisionBits > DOUBLE_PRECISION_BITS) {
      throw new DatabaseException(
              SqlState.INVALID_PARAMETER_VALUE,
              "precision for type float must be between 1 and 53 bits: precision=" + precisionBits)
          .withPosition(position);
    }
    return precisionBits <= REAL_PRECISION_BITS ? "float4" : "float8";
  }
}
