package io.lepanto.cli.cluster;

import io.lepanto.common.io.FileModes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Writes files that only their owner may read. */
final class PrivateFiles {
  private static final int SECRET_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  private PrivateFiles() {}

  /** Replaces {@code file} atomically. It has the mode 0600 from its creation. */
  static void writeFile(Path file, String content) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            file.toAbsolutePath().getParent(), ".", ".tmp", FileModes.PRIVATE_FILE);
    Files.writeString(temporaryFile, content);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Writes a random secret to {@code file}, unless it exists. */
  static void generateSecretFile(Path file) throws IOException {
    if (!Files.exists(file)) {
      byte[] secret = new byte[SECRET_BYTES];
      RANDOM.nextBytes(secret);
      writeFile(file, HexFormat.of().formatHex(secret) + "\n");
    }
  }
}
