/**
 * Runs a plan on all nodes in lockstep, with one task on each.
 *
 * <ul>
 *   <li>On the gateway: {@link QueryCoordinator} starts and repeats attempts, {@link
 *       WorkAssignment} gives out the slices, and {@link StragglerDetector} finds slow nodes.
 *   <li>On each node: {@link TaskManager} creates the {@link Task}, {@link QueryQueue} admits it,
 *       and {@link PlanExecutor} walks the plan.
 *   <li>Plan nodes that need other nodes or storage: {@link ScanExecutor}, {@link JoinExecutor},
 *       {@link WindowExecutor}, {@link TopGroupPruner} and {@link WriteExecutor}.
 *   <li>The location of rows: {@link Distribution} describes it, and {@link Redistributor} changes
 *       it.
 *   <li>EXPLAIN ANALYZE: {@link OperatorProfiler} measures, and {@link QueryProfile} holds the
 *       result.
 * </ul>
 */
package io.lepanto.dataflow;
