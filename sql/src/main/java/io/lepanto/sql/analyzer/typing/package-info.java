/** PostgreSQL's rules for type names, literals, coercion and overload resolution. */
package io.lepanto.sql.analyzer.typing;
