package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.sql.ast.Option;
import io.lepanto.sql.parser.Token.Kind;
import java.util.List;
import java.util.Locale;

/** Parses the option lists of utility statements and the values of settings. */
final class OptionParser {
  private OptionParser() {}

  /** Parses a list such as {@code (FORMAT csv, HEADER)}. */
  static List<Option> parseOptionList(TokenStream tokens) {
    return tokens.parseParenthesizedList(() -> parseOption(tokens));
  }

  private static Option parseOption(TokenStream tokens) {
    int position = tokens.getPosition();
    String name = tokens.readLabel() + (tokens.acceptTokens(".") ? "." + tokens.readLabel() : "");
    if (tokens.isAt(",") || tokens.isAt(")")) {
      return new Option(name, List.of(), position);
    }
    tokens.acceptTokens("=");
    List<String> values =
        tokens.isAt("(")
            ? tokens.parseParenthesizedList(() -> readValue(tokens))
            : List.of(tokens.acceptTokens("*") ? "*" : readValue(tokens));
    return new Option(name, values, position);
  }

  /** Reads a word, a string or a signed number. */
  static String readValue(TokenStream tokens) {
    if (tokens.acceptTokens("-")) {
      return "-" + tokens.expectKind(Kind.NUMBER);
    }
    if (tokens.acceptTokens("+") || tokens.isAtKind(Kind.NUMBER)) {
      return tokens.expectKind(Kind.NUMBER);
    }
    return tokens.isAtKind(Kind.STRING) ? tokens.readToken().value() : tokens.readLabel();
  }

  static boolean getBooleanValue(Option option) {
    return switch (String.join(",", option.values()).toLowerCase(Locale.ROOT)) {
      case "", "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default ->
          throw TokenStream.createSyntaxError(
              option.name() + " requires a Boolean value", option.position());
    };
  }

  static DatabaseException createUnsupported(String optionKind, Option option) {
    String text = (option.name() + " " + String.join(", ", option.values())).strip();
    return DatabaseException.createUnsupported(optionKind + " option \"" + text + "\"")
        .withPosition(option.position());
  }
}
