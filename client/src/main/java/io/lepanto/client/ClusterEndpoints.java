package io.lepanto.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/** The nodes of a cluster, each reachable by its index, and the pgjdbc properties to use. */
public final class ClusterEndpoints {
  private static final String URL_PREFIX = "jdbc:postgresql://";
  private static final Pattern URL_PATTERN = Pattern.compile(URL_PREFIX + "([^/?]+)(/.*)");
  private static final Driver DRIVER = new Driver();

  private final List<String> nodeUrls;
  private final Map<String, String> properties;

  /** Creates the endpoints that {@link #getNodeUrls} and {@link #getProperties} describe. */
  public ClusterEndpoints(List<String> nodeUrls, Map<String, String> properties) {
    this.nodeUrls = List.copyOf(nodeUrls);
    this.properties = Map.copyOf(properties);
  }

  /**
   * Parses a URL such as {@code jdbc:postgresql://host0:5432,host1:5432/database?user=name}.
   *
   * @throws IllegalArgumentException if {@code url} does not have that form
   */
  public static ClusterEndpoints parseUrl(String url) {
    Matcher matcher = URL_PATTERN.matcher(url);
    if (!matcher.matches()) {
      // The query string may hold a password.
      throw new IllegalArgumentException(
          "url=%s does not have the form %sHOST:PORT[,HOST:PORT...]/DATABASE"
              .formatted(url.replaceFirst("\\?.*", ""), URL_PREFIX));
    }
    String suffix = matcher.group(2);
    List<String> nodeUrls =
        Arrays.stream(matcher.group(1).split(",")).map(host -> URL_PREFIX + host + suffix).toList();
    // Statements are prepared on first use, because a terminal repeats a few of them.
    // A send buffer of one TLS record keeps most transactions in one packet; the default is 8 KiB.
    return new ClusterEndpoints(
        nodeUrls, Map.of("prepareThreshold", "1", "maxSendBufferSize", "16000"));
  }

  /** Returns a copy whose nodes send progress messages, which a {@link ConnectionSlot} observes. */
  ClusterEndpoints withProgressMessages() {
    String options = properties.getOrDefault("options", "") + " -c lepanto.progress_messages=on";
    return withProperty("options", options.strip())
        .withProperty(
            "socketFactory",
            properties.getOrDefault("socketFactory", MonitoredSocketFactory.class.getName()));
  }

  /** Returns a copy with one more pgjdbc property. A parameter in the URL takes precedence. */
  public ClusterEndpoints withProperty(String name, String value) {
    Map<String, String> newProperties = new HashMap<>(properties);
    newProperties.put(name, value);
    return new ClusterEndpoints(nodeUrls, Map.copyOf(newProperties));
  }

  public List<String> getNodeUrls() {
    return nodeUrls;
  }

  /** Returns the pgjdbc properties, which may include a password. */
  public Map<String, String> getProperties() {
    return properties;
  }

  public int getNodeCount() {
    return nodeUrls.size();
  }

  /**
   * Opens a connection in autocommit mode.
   *
   * @param connectTimeout the limit on each network wait of the handshake, rounded up to seconds
   * @param responseTimeout the limit on each later wait for the node; zero means none
   */
  public Connection openConnection(int nodeIndex, Duration connectTimeout, Duration responseTimeout)
      throws SQLException {
    return connectToUrl(nodeUrls.get(nodeIndex), connectTimeout, responseTimeout);
  }

  /** Also applies {@code setting}, of the form name=value, whatever options the URL has. */
  Connection openConnection(
      int nodeIndex, Duration connectTimeout, Duration responseTimeout, String setting)
      throws SQLException {
    String url = nodeUrls.get(nodeIndex);
    Properties parameters =
        Objects.requireNonNullElseGet(Driver.parseURL(url, null), Properties::new);
    String options =
        parameters.getProperty("options", properties.getOrDefault("options", ""))
            + " -c "
            + setting;
    // Of two parameters with one name, pgjdbc uses the last.
    String suffix =
        (url.contains("?") ? "&" : "?") + "options=" + URLEncoder.encode(options.strip(), UTF_8);
    return connectToUrl(url + suffix, connectTimeout, responseTimeout);
  }

  private Connection connectToUrl(String url, Duration connectTimeout, Duration responseTimeout)
      throws SQLException {
    String connectSeconds = Long.toString(Math.ceilDiv(connectTimeout.toMillis(), 1000));
    Properties driverProperties = new Properties();
    driverProperties.setProperty("connectTimeout", connectSeconds);
    driverProperties.setProperty("socketTimeout", connectSeconds);
    properties.forEach(driverProperties::setProperty);
    Connection connection = Objects.requireNonNull(DRIVER.connect(url, driverProperties));
    connection.setNetworkTimeout(Runnable::run, Math.toIntExact(responseTimeout.toMillis()));
    return connection;
  }
}
