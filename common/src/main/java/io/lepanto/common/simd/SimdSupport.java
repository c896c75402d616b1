package io.lepanto.common.simd;

/** Decides once whether kernels use the Vector API. Results and formats are the same either way. */
public final class SimdSupport {
  /** True if the JVM runs with {@code --add-modules jdk.incubator.vector} on 512-bit vectors. */
  public static final boolean IS_ENABLED =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && SimdKernels.hasNativeVectors();

  /** The elements that a kernel processes in one step. */
  static final int STEP_SIZE = 16;

  /** A shorter array is not worth a call, and keeps point statements out of uncompiled kernels. */
  private static final int MIN_ELEMENT_COUNT = 64;

  private SimdSupport() {}

  /** Returns how many of {@code count} elements a kernel processes; a scalar loop does the rest. */
  static int getPrefixLength(int count) {
    return IS_ENABLED && count >= MIN_ELEMENT_COUNT ? count & -STEP_SIZE : 0;
  }
}
