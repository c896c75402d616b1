/** PostgreSQL's text and binary formats of each data type, starting at {@link TypeCodec}. */
package io.lepanto.common.format;
