package io.lepanto.storage.encoding;

/**
 * Decides once whether decoding uses {@link SimdKernels}. The data format is the same either way.
 */
final class SimdSupport {
  /** True if the JVM runs with {@code --add-modules jdk.incubator.vector} on 512-bit vectors. */
  static final boolean IS_ENABLED =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && SimdKernels.hasNativeVectors();

  private SimdSupport() {}
}
