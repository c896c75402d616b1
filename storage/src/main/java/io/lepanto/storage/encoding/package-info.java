/** The encodings of column blocks, and key filters. */
package io.lepanto.storage.encoding;
