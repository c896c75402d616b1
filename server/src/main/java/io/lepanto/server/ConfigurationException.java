package io.lepanto.server;

/** A setting, secret or data directory that prevents a node from starting. */
public final class ConfigurationException extends RuntimeException {
  public ConfigurationException(String message) {
    super(message);
  }

  ConfigurationException(String message, Throwable cause) {
    super(message, cause);
  }

  public static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new ConfigurationException(
          "%s must be between %d and %d, but is %d".formatted(name, minimum, maximum, value));
    }
  }
}
