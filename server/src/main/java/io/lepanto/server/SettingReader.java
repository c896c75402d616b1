package io.lepanto.server;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Converts the properties of a configuration file, and detects those that nobody reads. */
final class SettingReader {
  private final Properties properties;
  private final Path file;
  private final Set<String> knownNames = new TreeSet<>();

  SettingReader(Properties properties, Path file) {
    this.properties = properties;
    this.file = file;
  }

  String readString(String name, String defaultValue) {
    knownNames.add(name);
    return properties.getProperty(name, defaultValue).strip();
  }

  String readString(String name) {
    String value = readString(name, "");
    if (value.isEmpty()) {
      throw new ConfigurationException(
          "required setting %s is missing in %s".formatted(name, file));
    }
    return value;
  }

  int readInt(String name, int defaultValue) {
    return parseInt(name, readString(name, Integer.toString(defaultValue)));
  }

  int readInt(String name) {
    return parseInt(name, readString(name));
  }

  <E extends Enum<E>> E readEnum(String name, E defaultValue) {
    String value = readString(name, formatEnum(defaultValue));
    E[] constants = defaultValue.getDeclaringClass().getEnumConstants();
    List<String> values = Arrays.stream(constants).map(SettingReader::formatEnum).toList();
    if (!values.contains(value)) {
      throw new ConfigurationException(
          "%s must be one of %s, but is \"%s\"".formatted(name, String.join(", ", values), value));
    }
    return constants[values.indexOf(value)];
  }

  static String formatEnum(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  Path readPath(String name) {
    return file.resolveSibling(readString(name)).normalize();
  }

  @Nullable Path readOptionalPath(String name) {
    return readString(name, "").isEmpty() ? null : readPath(name);
  }

  List<InetSocketAddress> readAddresses(String name) {
    return Arrays.stream(readString(name).split(",", -1))
        .map(address -> parseAddress(name, address.strip()))
        .toList();
  }

  void rejectUnreadSettings() {
    Set<String> unknownNames = new TreeSet<>(properties.stringPropertyNames());
    unknownNames.removeAll(knownNames);
    if (!unknownNames.isEmpty()) {
      throw new ConfigurationException(
          "unknown setting %s in %s; the settings are %s"
              .formatted(String.join(", ", unknownNames), file, String.join(", ", knownNames)));
    }
  }

  private static InetSocketAddress parseAddress(String name, String address) {
    int colonIndex = address.lastIndexOf(':');
    if (colonIndex <= 0) {
      throw new ConfigurationException(
          "%s must list host:port pairs, but contains \"%s\"".formatted(name, address));
    }
    String portName = "the port of \"%s\" in %s".formatted(address, name);
    int port = parseInt(portName, address.substring(colonIndex + 1));
    ConfigurationException.checkRange(portName, port, 1, 65_535);
    return InetSocketAddress.createUnresolved(address.substring(0, colonIndex), port);
  }

  private static int parseInt(String name, String value) {
    try {
      return Integer.parseInt(value);
    } catch (NumberFormatException e) {
      throw new ConfigurationException(
          "%s must be an integer, but is \"%s\"".formatted(name, value), e);
    }
  }
}
