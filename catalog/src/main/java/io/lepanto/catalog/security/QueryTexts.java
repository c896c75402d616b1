package io.lepanto.catalog.security;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prepares the text of a statement for a log or a system table. */
public final class QueryTexts {
  private static final Pattern ROLE_KEYWORD =
      Pattern.compile("\\b(?:ROLE|USER)\\b", Pattern.CASE_INSENSITIVE);
  private static final Pattern PASSWORD_KEYWORD =
      Pattern.compile("PASSWORD\\b", Pattern.CASE_INSENSITIVE);

  private QueryTexts() {}

  /**
   * Cuts {@code text} after the first PASSWORD that follows ROLE or USER. It does not parse the
   * text, so that it also covers statements with syntax errors.
   */
  public static String redactSecrets(String text) {
    int secretStart = findSecretStart(text);
    return secretStart < 0 ? text : text.substring(0, secretStart) + " <redacted>";
  }

  /** Returns the index from which {@code text} may hold a password, or -1. */
  static int findSecretStart(String text) {
    Matcher role = ROLE_KEYWORD.matcher(text);
    Matcher password = PASSWORD_KEYWORD.matcher(text);
    return role.find() && password.find(role.end()) ? password.end() : -1;
  }
}
