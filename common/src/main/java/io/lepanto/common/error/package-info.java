/** The errors that clients see: {@link DatabaseException} and its {@link SqlState}. */
package io.lepanto.common.error;
