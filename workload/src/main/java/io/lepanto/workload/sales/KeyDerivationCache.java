package io.lepanto.workload.sales;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Security;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.KeySpec;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.SecretKey;
import javax.crypto.SecretKeyFactory;
import javax.crypto.SecretKeyFactorySpi;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Lets the terminals of one process share the key that SCRAM derives from their password, as RFC
 * 5802 allows a client to. pgjdbc derives it at every login, which takes milliseconds. A real
 * terminal spends those on its own CPU; here thousands share a few cores. The node does the same
 * work either way.
 */
final class KeyDerivationCache extends Provider {
  private static final String ALGORITHM = "PBKDF2WithHmacSHA256";
  private static final String TYPE = "SecretKeyFactory";

  private record Input(String password, ByteBuffer salt, int iterationCount, int keyBits) {}

  private KeyDerivationCache() {
    super("LepantoKeyDerivationCache", "1", "Caches the results of " + ALGORITHM);
    Map<Input, SecretKey> keys = new ConcurrentHashMap<>();
    putService(
        new Service(this, TYPE, ALGORITHM, CachingFactory.class.getName(), null, null) {
          @Override
          public Object newInstance(Object parameter) {
            return new CachingFactory(keys);
          }
        });
  }

  /** Applies to the whole JVM. A second call has no effect. */
  static void installCache() {
    Security.insertProviderAt(new KeyDerivationCache(), 1);
  }

  private static final class CachingFactory extends SecretKeyFactorySpi {
    private final Map<Input, SecretKey> keys;

    CachingFactory(Map<Input, SecretKey> keys) {
      this.keys = keys;
    }

    @Override
    protected SecretKey engineGenerateSecret(KeySpec keySpec) throws InvalidKeySpecException {
      if (!(keySpec instanceof PBEKeySpec spec) || spec.getSalt() == null) {
        throw new InvalidKeySpecException("expected a PBEKeySpec with a salt");
      }
      Input input =
          new Input(
              new String(spec.getPassword()),
              ByteBuffer.wrap(spec.getSalt()),
              spec.getIterationCount(),
              spec.getKeyLength());
      return keys.computeIfAbsent(input, _ -> deriveKey(spec));
    }

    @Override
    protected KeySpec engineGetKeySpec(SecretKey key, Class<?> specClass)
        throws InvalidKeySpecException {
      throw new InvalidKeySpecException("a cached key has no " + specClass.getName());
    }

    @Override
    protected SecretKey engineTranslateKey(SecretKey key) {
      return key;
    }

    private static SecretKey deriveKey(PBEKeySpec spec) {
      try {
        SecretKey key = SecretKeyFactory.getInstance(ALGORITHM, "SunJCE").generateSecret(spec);
        return new SecretKeySpec(key.getEncoded(), ALGORITHM);
      } catch (GeneralSecurityException failure) {
        throw new IllegalStateException("cannot derive a key with " + ALGORITHM, failure);
      }
    }
  }
}
