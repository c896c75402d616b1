package io.lepanto.cli.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells the JIT compiler how to treat a node's code, so that a short warm-up compiles it and real
 * traffic does not undo that. See journal/first-query.md and journal/compilation.md.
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

  /**
   * Methods that reach much code. With them inlined, one compilation takes up to half a second, for
   * which all kernels wait, and any new type in their shared profiles discards it.
   */
  private static final List<String> DEEP_METHODS =
      List.of(
          "io.lepanto.dataflow.exchange.*::addPage*",
          "io.lepanto.dataflow.exchange.*::send*",
          "io.lepanto.operator.aggregate.*::<init>",
          "io.lepanto.operator.expression.ExpressionCompiler::*",
          "io.lepanto.storage.*::captureRuns",
          "io.lepanto.storage.*::compileConstraint",
          "io.lepanto.storage.*::resolveRuns",
          "io.lepanto.storage.read.TableScan::*",
          "java.util.stream.*::*");

  /**
   * Classes that are hot only in the warm-up, or while lambdas are linked and vector kernels are
   * interpreted.
   */
  private static final List<String> START_UP_CLASSES =
      List.of(
          "com.ongres.scram.common.CryptoUtil::*",
          "io.lepanto.server.WarmUp*::*",
          "io.lepanto.server.pgwire.LoopbackClient::*",
          "java.lang.classfile.*::*",
          "java.lang.invoke.DirectMethodHandle::*",
          "java.lang.invoke.InnerClassLambdaMetafactory*::*",
          "java.lang.invoke.LambdaForm::*",
          "java.lang.invoke.LambdaForm$Name::*",
          "java.lang.invoke.LambdaFormBuffer::*",
          "java.lang.invoke.LambdaFormEditor*::*",
          "java.lang.invoke.MethodHandleNatives::*",
          "java.lang.invoke.TypeConvertingMethodAdapter::*",
          "jdk.internal.constant.*::*",
          "java.lang.invoke.InvokerBytecodeGenerator*::*",
          "java.lang.invoke.MemberName::*",
          "java.lang.invoke.MethodType*::*",
          "jdk.incubator.vector.*::*",
          "jdk.internal.classfile.*::*");

  /**
   * Code that plans and sets up a query. It passes the low threshold of {@link #ONE_CORE_OPTIONS}
   * in a node's first queries, long before it has run for as long as its compilation takes.
   */
  private static final List<String> QUERY_SET_UP_METHODS =
      List.of(
          "io.lepanto.dataflow.*::<init>",
          "io.lepanto.dataflow.distribution.Distribution*::*",
          "io.lepanto.dataflow.scan.ScanExecutor*::*",
          "io.lepanto.dataflow.scan.ScanFilter*::*",
          "io.lepanto.dataflow.scheduler.*::*",
          "io.lepanto.operator.aggregate.*::<init>",
          "io.lepanto.operator.expression.ExpressionCompiler*::*",
          "io.lepanto.sql.analyzer.*::*",
          "io.lepanto.sql.optimizer.*::*",
          "io.lepanto.sql.plan.ExpressionTrees*::*",
          "io.lepanto.sql.plan.Expressions*::*",
          "io.lepanto.sql.plan.PlanTrees*::*",
          "java.lang.invoke.BootstrapMethodInvoker::*",
          "java.lang.invoke.MethodHandleImpl::*",
          "java.lang.invoke.MethodHandles*::*",
          "java.util.jar.*::*");

  private static final List<String> COMMON_OPTIONS =
      List.of(
          // Shallower inlining halves the compiler's CPU time in the first minute of traffic.
          "-XX:MaxInlineLevel=6",
          "-XX:InlineSmallCode=800",
          // A loop variable that is spilled to a vector register adds nine cycles to an iteration.
          "-XX:-UseFPUForSpilling",
          // A method with a hot loop is compiled whole after a few calls. By default each of its
          // loops is compiled first, for on-stack replacement, although a batch ends in
          // microseconds.
          "-XX:Tier3MinInvocationThreshold=2",
          "-XX:Tier3CompileThreshold=4000",
          "-XX:Tier4MinInvocationThreshold=4",
          "-XX:Tier4CompileThreshold=50000",
          "-XX:Tier4BackEdgeThreshold=3000000");

  /**
   * On one core, every millisecond of compilation is taken from requests. With more cores, the
   * slower code that these options give would cost more than they save.
   */
  private static final List<String> ONE_CORE_OPTIONS =
      List.of(
          "-XX:FreqInlineSize=70",
          "-XX:InlineSmallCode=500",
          "-XX:C1MaxInlineSize=8",
          // After one new branch has discarded a method, all its branches are compiled. A limit of
          // 0 would also disable the vectorization of most loops, and many intrinsics.
          "-XX:PerMethodTrapLimit=1",
          "-XX:PerBytecodeTrapLimit=0",
          // Less of the start-up code is compiled, and the commit path within the warm-up.
          "-XX:Tier3InvocationThreshold=500",
          "-XX:Tier4InvocationThreshold=2000",
          // A long queue postpones no compilation, which would move it out of the warm-up.
          "-XX:Tier3DelayOn=10000",
          "-XX:Tier4LoadFeedback=1000",
          "-XX:TieredCompileTaskTimeout=2000");

  private CompilerOptions() {}

  /**
   * Returns the JVM options.
   *
   * @param warmsUpQueries whether the node runs every kernel before it serves, so that waiting for
   *     the compiler cannot stall a request
   */
  static List<String> buildOptions(int processorCount, boolean warmsUpQueries) {
    List<String> commands = new ArrayList<>(List.of("quiet"));
    BATCH_METHODS.forEach(methods -> commands.add("dontinline," + methods));
    DEEP_METHODS.forEach(methods -> commands.add("dontinline," + methods));
    // The optimizing compiler gives up at once on these, and leaves them to the quick one.
    START_UP_CLASSES.forEach(methods -> commands.add("MaxNodeLimit," + methods + ",1"));
    // The Vector API is a hundred times slower than plain loops until it is fully compiled.
    commands.add("CompileThresholdScaling," + SIMD_KERNELS + ",0.02");
    if (warmsUpQueries) {
      commands.add("BackgroundCompilation," + SIMD_KERNELS + ",false");
    }
    List<String> options = new ArrayList<>(COMMON_OPTIONS);
    if (processorCount == 1) {
      options.addAll(ONE_CORE_OPTIONS);
      QUERY_SET_UP_METHODS.forEach(methods -> commands.add("MaxNodeLimit," + methods + ",1"));
    }
    commands.forEach(command -> options.add("-XX:CompileCommand=" + command));
    return options;
  }
}
