/**
 * Statements that touch only known keys. {@link KeyedPlanner} turns them into programs, which
 * {@link KeyedExecutor} sends to their fragments as procedure calls.
 */
package io.lepanto.keyed;
