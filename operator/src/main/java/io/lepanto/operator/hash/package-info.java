/** The hash tables that joins and aggregations share. */
package io.lepanto.operator.hash;
