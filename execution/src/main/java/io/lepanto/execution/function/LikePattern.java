package io.lepanto.execution.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.type.Utf8;
import java.util.stream.IntStream;

/**
 * A compiled LIKE pattern, which matches UTF-8 bytes without allocating. Its time is at most the
 * product of the lengths of the pattern and the text.
 */
final class LikePattern {
  private static final int ANY_CHARACTER = 0x100;
  private static final int ANY_SEQUENCE = 0x101;

  /** Each token is a signed byte to match, or one of the two wildcards. */
  private final int[] tokens;

  /** Compiles {@code pattern}, whose escape character is the backslash. */
  LikePattern(String pattern) {
    byte[] bytes = pattern.getBytes(UTF_8);
    IntStream.Builder builder = IntStream.builder();
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] != '\\') {
        builder.add(
            bytes[index] == '%'
                ? ANY_SEQUENCE
                : bytes[index] == '_' ? ANY_CHARACTER : bytes[index]);
      } else if (++index < bytes.length) {
        builder.add(bytes[index]);
      } else {
        throw new DatabaseException(
            SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
      }
    }
    tokens = builder.build().toArray();
  }

  boolean matches(byte[] text, int offset, int length) {
    int end = offset + length;
    int index = offset;
    int tokenIndex = 0;
    // A mismatch needs to return only to the latest %, which then absorbs one more character.
    int retryTokenIndex = -1;
    int retryIndex = offset;
    while (index < end) {
      int token = tokenIndex < tokens.length ? tokens[tokenIndex] : Integer.MIN_VALUE;
      tokenIndex++;
      if (token == text[index]) {
        index++;
      } else if (token == ANY_CHARACTER) {
        index = Utf8.skipCharacters(text, index, end, 1);
      } else if (token == ANY_SEQUENCE) {
        if (tokenIndex == tokens.length) {
          return true;
        }
        retryTokenIndex = tokenIndex;
        retryIndex = index;
      } else if (retryTokenIndex >= 0) {
        tokenIndex = retryTokenIndex;
        retryIndex = findNextStart(tokens[tokenIndex], text, retryIndex, end);
        index = retryIndex;
      } else {
        return false;
      }
    }
    while (tokenIndex < tokens.length && tokens[tokenIndex] == ANY_SEQUENCE) {
      tokenIndex++;
    }
    return tokenIndex == tokens.length;
  }

  /** Returns the first index after the character at {@code index} where {@code token} can match. */
  private static int findNextStart(int token, byte[] text, int index, int end) {
    if (token >= ANY_CHARACTER) {
      return Utf8.skipCharacters(text, index, end, 1);
    }
    int next = index + 1;
    while (next < end && text[next] != token) {
      next++;
    }
    return next;
  }
}
