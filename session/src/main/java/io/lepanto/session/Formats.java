package io.lepanto.session;

/**
 * The format codes of a Bind message. No element means text for every value, one element applies to
 * every value, and otherwise each value has its own.
 */
public record Formats(boolean[] binaryFlags) {
  public static final Formats TEXT = new Formats(new boolean[0]);

  boolean isBinary(int valueIndex) {
    return binaryFlags.length > 0 && binaryFlags[binaryFlags.length == 1 ? 0 : valueIndex];
  }

  boolean appliesTo(int valueCount) {
    return binaryFlags.length <= 1 || binaryFlags.length == valueCount;
  }
}
