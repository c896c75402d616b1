/** SQL data types, their three representations, and operations on single values. */
package io.lepanto.common.type;
