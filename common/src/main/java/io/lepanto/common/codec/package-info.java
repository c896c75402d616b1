/** Binary encodings of primitive values and records, for messages and files. */
package io.lepanto.common.codec;
