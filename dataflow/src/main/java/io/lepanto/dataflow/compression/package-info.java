/** The encoding of the pages that exchanges send between nodes. */
package io.lepanto.dataflow.compression;
