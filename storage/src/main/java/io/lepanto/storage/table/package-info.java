/**
 * One table's runs of rows, in a {@link Memtable} or in segments, with their deletions and merges.
 */
package io.lepanto.storage.table;
