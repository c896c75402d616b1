package io.lepanto.operator.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.common.io.WorkMeter;
import io.lepanto.common.memory.AllocationMeter;
import io.lepanto.common.type.Utf8;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A compiled LIKE pattern, which matches UTF-8 bytes without allocating. Its time is at most the
 * product of the lengths of the pattern and the text.
 */
final class LikePattern {
  private static final int ANY_CHARACTER = 0x100;
  private static final int ANY_SEQUENCE = 0x101;

  /** Each token is a signed byte to match, or one of the two wildcards. */
  private final int[] tokens;

  /**
   * The literal text before, between and after the {@code %}; null if there is none or any {@code
   * _}.
   */
  private final byte @Nullable [][] literals;

  /** Compiles {@code pattern}, whose escape character is the backslash. */
  LikePattern(String pattern) {
    byte[] bytes = pattern.getBytes(UTF_8);
    AllocationMeter.reserveBytes(this, 2L * Integer.BYTES * bytes.length);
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
    literals = splitLiterals(tokens);
  }

  boolean matches(byte[] text, int offset, int length) {
    return literals == null
        ? matchTokens(text, offset, offset + length)
        : matchLiterals(literals, text, offset, offset + length);
  }

  private static byte @Nullable [][] splitLiterals(int[] tokens) {
    List<byte[]> parts = new ArrayList<>();
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    for (int token : tokens) {
      if (token == ANY_CHARACTER) {
        return null;
      } else if (token == ANY_SEQUENCE) {
        parts.add(part.toByteArray());
        AllocationMeter.reserveTemporaryObjects(parts.size());
        part.reset();
      } else {
        part.write(token);
      }
    }
    parts.add(part.toByteArray());
    return parts.size() == 1 ? null : parts.toArray(byte[][]::new);
  }

  /** In UTF-8, a match of the bytes of a literal always begins and ends with a character. */
  private static boolean matchLiterals(byte[][] literals, byte[] text, int offset, int end) {
    byte[] suffix = literals[literals.length - 1];
    int start = offset + literals[0].length;
    int limit = end - suffix.length;
    if (start > limit || !isAt(literals[0], text, offset) || !isAt(suffix, text, limit)) {
      return false;
    }
    for (int index = 1; index < literals.length - 1 && start >= 0; index++) {
      int length = literals[index].length;
      start = ByteSearch.findBytes(text, start, limit, literals[index], 0, length);
      start += start < 0 ? 0 : length;
    }
    return start >= 0;
  }

  private static boolean isAt(byte[] literal, byte[] text, int offset) {
    return ByteSearch.isAt(text, offset, literal, 0, literal.length);
  }

  private boolean matchTokens(byte[] text, int offset, int end) {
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
        WorkMeter.addWork(tokenIndex - retryTokenIndex);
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
