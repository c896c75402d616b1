/** Table scans, with slice pruning and runtime filters. */
package io.lepanto.dataflow.scan;
