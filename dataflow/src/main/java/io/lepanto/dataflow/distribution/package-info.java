/** Which node holds which rows of a query, and how rows move between the distributions. */
package io.lepanto.dataflow.distribution;
