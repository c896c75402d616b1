package io.lepanto.workload.sales;

import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLSocketFactory;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.ssl.WrappedFactory;
import org.postgresql.util.PSQLException;

/**
 * Lets the terminals of one process share a TLS context. pgjdbc reads the certificate authority and
 * builds a context at every login, which a real terminal does on its own CPU. Each login still has
 * a full handshake, and verifies the node as {@code sslmode} demands.
 */
public final class SharedTlsFactory extends WrappedFactory {
  private static final Map<List<String>, SSLSocketFactory> FACTORIES = new ConcurrentHashMap<>();

  /** pgjdbc calls this with the properties of a connection whose {@code sslfactory} it is. */
  public SharedTlsFactory(Properties properties) throws PSQLException {
    List<String> key =
        List.of(properties.getProperty("sslmode", ""), properties.getProperty("sslrootcert", ""));
    if (!FACTORIES.containsKey(key)) {
      FACTORIES.putIfAbsent(key, new LibPQFactory(properties));
    }
    factory = FACTORIES.get(key);
  }
}
