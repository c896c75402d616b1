package io.lepanto.operator.regex;

import java.util.HexFormat;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The named classes of characters, as in the locale C.UTF-8. */
final class CharacterClasses {
  private CharacterClasses() {}

  static @Nullable IntPredicate findClass(String name) {
    return switch (name) {
      case "alnum" -> CharacterClasses::isAlphanumeric;
      case "alpha" -> character -> isAlphanumeric(character) && !isDigit(character);
      case "ascii" -> character -> character < 0x80;
      case "blank" -> character -> character == ' ' || character == '\t';
      case "cntrl" -> Character::isISOControl;
      case "digit" -> CharacterClasses::isDigit;
      case "graph" -> CharacterClasses::isGraphic;
      case "lower" -> Character::isLowerCase;
      case "print" -> CharacterClasses::isPrintable;
      case "punct" -> character -> isGraphic(character) && !isAlphanumeric(character);
      case "space" -> CharacterClasses::isSpace;
      case "upper" -> Character::isUpperCase;
      case "word" -> CharacterClasses::isWord;
      case "xdigit" -> HexFormat::isHexDigit;
      default -> null;
    };
  }

  /** Returns the class that a backslash and {@code letter} denote, or null. */
  static @Nullable IntPredicate findShorthand(int letter) {
    IntPredicate members =
        switch (letter) {
          case 'd', 'D' -> CharacterClasses::isDigit;
          case 's', 'S' -> CharacterClasses::isSpace;
          case 'w', 'W' -> CharacterClasses::isWord;
          default -> null;
        };
    return members != null && Character.isUpperCase(letter) ? members.negate() : members;
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  static boolean isSpace(int character) {
    return Character.isWhitespace(character) && (character < 0x1c || character >= ' ');
  }

  static boolean isWord(int character) {
    return character == '_' || isAlphanumeric(character);
  }

  private static boolean isAlphanumeric(int character) {
    return Character.isAlphabetic(character) || Character.isDigit(character);
  }

  private static boolean isPrintable(int character) {
    return Character.isDefined(character) && !Character.isISOControl(character);
  }

  private static boolean isGraphic(int character) {
    return isPrintable(character) && !isSpace(character);
  }
}
