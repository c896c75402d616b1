/** The accounting of query memory, and the files to which operators spill. */
package io.lepanto.operator.memory;
