/** The {@link Segment}: an immutable run of rows in key order, stored by column. */
package io.lepanto.storage.segment;
