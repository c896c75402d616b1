/** The lexer and the recursive-descent {@link Parser} of PostgreSQL's dialect. */
package io.lepanto.sql.parser;
