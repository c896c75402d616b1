/**
 * The heap that the statements of a node may use. Code that allocates reports to the {@link
 * AllocationMeter}, which charges the statement's {@link HeapAccount} of the {@link HeapBudget}.
 */
package io.lepanto.common.memory;
