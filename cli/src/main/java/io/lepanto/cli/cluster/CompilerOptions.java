package io.lepanto.cli.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells the JIT compiler how to treat the code of queries, so that a short warm-up compiles it and
 * the first real query does not undo that. See journal/first-query.md.
 */
final class CompilerOptions {
  private static final String SIMD_KERNELS = "*SimdKernels::*";

  /**
   * Methods that work on a whole batch. Inlining one saves nothing, compiles its loops again in
   * each caller, and discards all of them when any takes a new branch.
   */
  private static final List<String> BATCH_METHODS =
      List.of(
          SIMD_KERNELS,
          "io.lepanto.common.simd.ArrayKernels::*",
          "io.lepanto.common.simd.Packing::*",
          "io.lepanto.common.simd.Selections::select*",
          "io.lepanto.common.vector.*::absorbInto",
          "io.lepanto.common.vector.*::appendRange",
          "io.lepanto.common.vector.*::appendSelected",
          "io.lepanto.common.vector.*::gather*",
          "io.lepanto.common.vector.*::loadColumn",
          "io.lepanto.common.vector.*::readValues",
          "io.lepanto.common.vector.*::writeValues",
          "io.lepanto.dataflow.*::accept",
          "io.lepanto.dataflow.*::checkpoint",
          "io.lepanto.operator.*::accept",
          "io.lepanto.operator.*::addRows*",
          "io.lepanto.operator.*::checkpoint",
          "io.lepanto.operator.*::selectRows",
          "io.lepanto.operator.*::appendBlock",
          "io.lepanto.operator.*::emit*",
          "io.lepanto.operator.*::findHeads",
          "io.lepanto.operator.*::findIds",
          "io.lepanto.operator.*::findOrAdd*",
          "io.lepanto.operator.*::gather*",
          "io.lepanto.operator.*::linkRows",
          "io.lepanto.operator.*::listRows",
          "io.lepanto.operator.*::load*",
          "io.lepanto.operator.*::mergeStates",
          "io.lepanto.session.*::addRows",
          "io.lepanto.storage.*::decodePrefix",
          "io.lepanto.storage.*::gatherValues",
          "io.lepanto.storage.*::nextBatch",
          "io.lepanto.storage.*::openMorsel",
          "io.lepanto.storage.*::scanBlock");

  /** Classes that are hot only while lambdas are linked and vector kernels are interpreted. */
  private static final List<String> START_UP_CLASSES =
      List.of(
          "java.lang.classfile.*::*",
          "java.lang.invoke.InvokerBytecodeGenerator*::*",
          "java.lang.invoke.MemberName::*",
          "java.lang.invoke.MethodType*::*",
          "jdk.incubator.vector.*::*",
          "jdk.internal.classfile.*::*");

  private CompilerOptions() {}

  /**
   * Returns the JVM options.
   *
   * @param warmsUpQueries whether the node runs every kernel before it serves, so that waiting for
   *     the compiler cannot stall a request
   */
  static List<String> buildOptions(boolean warmsUpQueries) {
    List<String> commands = new ArrayList<>(List.of("quiet"));
    BATCH_METHODS.forEach(methods -> commands.add("dontinline," + methods));
    // The optimizing compiler gives up at once on these, and leaves them to the quick one.
    START_UP_CLASSES.forEach(methods -> commands.add("MaxNodeLimit," + methods + ",1"));
    // The Vector API is a hundred times slower than plain loops until it is fully compiled.
    commands.add("CompileThresholdScaling," + SIMD_KERNELS + ",0.02");
    if (warmsUpQueries) {
      commands.add("BackgroundCompilation," + SIMD_KERNELS + ",false");
    }
    return commands.stream().map(command -> "-XX:CompileCommand=" + command).toList();
  }
}
