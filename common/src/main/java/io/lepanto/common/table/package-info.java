/**
 * What storage, transactions and queries all know about a table: its schema, key encoding,
 * partitioning and scan constraints.
 */
package io.lepanto.common.table;
