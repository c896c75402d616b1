package io.lepanto.rpc.netty;

import io.lepanto.common.codec.ClusterVersion;
import io.lepanto.common.io.TrafficClass;
import io.netty.handler.codec.DecoderException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Mutual challenge-response authentication on the cluster secret, which never crosses the network.
 *
 * <pre>
 * dialer   -> hello: magic, active and newest version, node count, source, destination, class
 *             (4 bytes each), nonce
 * acceptor -> nonce, HMAC-SHA256(ACCEPTOR, hello, nonce)
 * dialer   -> HMAC-SHA256(DIALER, hello, nonce), then frames
 * </pre>
 *
 * <p>Each side supports the {@link ClusterVersion}s from its active to its newest one. The acceptor
 * requires that these ranges overlap, and then activates the lowest common version.
 */
final class Handshake {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** A starting node has a handshake with every peer to do, and giving up would only add more. */
  private static final Duration TIMEOUT_PER_NODE = Duration.ofMillis(50);

  static final int NONCE_BYTES = 16;
  static final int PROOF_BYTES = 32;
  static final int HELLO_BYTES = 7 * Integer.BYTES + NONCE_BYTES;

  private static final int MAGIC = 0x4C455054;
  private static final String ALGORITHM = "HmacSHA256";

  /** Part of each proof, so that one side's proof is useless as the other's. */
  enum Side {
    DIALER,
    ACCEPTOR
  }

  /** Who a connection claims to come from. */
  record Origin(int nodeId, TrafficClass trafficClass) {}

  private final SecureRandom random = new SecureRandom();
  private final SecretKeySpec key;
  private final int nodeId;
  private final int nodeCount;

  Handshake(byte[] secret, int nodeId, int nodeCount) {
    this.key = new SecretKeySpec(secret, ALGORITHM);
    this.nodeId = nodeId;
    this.nodeCount = nodeCount;
    // Loading the provider takes tens of milliseconds, which the event loop cannot spare.
    computeProof(Side.DIALER, createNonce(), createNonce());
  }

  Duration getTimeout() {
    return TIMEOUT.plus(TIMEOUT_PER_NODE.multipliedBy(nodeCount));
  }

  byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    return nonce;
  }

  byte[] createHello(int destinationNodeId, TrafficClass trafficClass) {
    return ByteBuffer.allocate(HELLO_BYTES)
        .putInt(MAGIC)
        .putInt(ClusterVersion.getActive())
        .putInt(ClusterVersion.getNewest())
        .putInt(nodeCount)
        .putInt(nodeId)
        .putInt(destinationNodeId)
        .putInt(trafficClass.ordinal())
        .put(createNonce())
        .array();
  }

  Origin parseHello(byte[] hello) {
    ByteBuffer buffer = ByteBuffer.wrap(hello);
    readField(buffer, "magic", MAGIC, MAGIC);
    readField(buffer, "activeClusterVersion", 1, ClusterVersion.getNewest());
    readField(buffer, "newestClusterVersion", ClusterVersion.getActive(), Integer.MAX_VALUE);
    readField(buffer, "nodeCount", nodeCount, nodeCount);
    int sourceNodeId = readField(buffer, "sourceNodeId", 0, nodeCount - 1);
    readField(buffer, "destinationNodeId", nodeId, nodeId);
    TrafficClass[] classes = TrafficClass.values();
    return new Origin(
        sourceNodeId, classes[readField(buffer, "trafficClass", 0, classes.length - 1)]);
  }

  /** Activates the version of a dialer that has been authenticated. */
  static void adoptVersion(byte[] hello) {
    ClusterVersion.activateVersion(ByteBuffer.wrap(hello).getInt(Integer.BYTES));
  }

  byte[] computeProof(Side side, byte[] hello, byte[] acceptorNonce) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update((byte) side.ordinal());
      mac.update(hello);
      return mac.doFinal(acceptorNonce);
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("algorithm is unavailable: name=" + ALGORITHM, failure);
    }
  }

  void verifyProof(Side side, byte[] hello, byte[] acceptorNonce, byte[] proof) {
    if (!MessageDigest.isEqual(proof, computeProof(side, hello, acceptorNonce))) {
      throw new DecoderException("the peer has a different cluster secret");
    }
  }

  private static int readField(ByteBuffer buffer, String name, int minimum, int maximum) {
    int value = buffer.getInt();
    if (value < minimum || value > maximum) {
      throw new DecoderException(
          "invalid handshake: %s=%d, minimum=%d, maximum=%d"
              .formatted(name, value, minimum, maximum));
    }
    return value;
  }
}
