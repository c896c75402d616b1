/**
 * PostgreSQL's advanced regular expressions. Finite automata find a match in linear time, and
 * {@link GroupResolver} then divides it among the groups by PostgreSQL's rules of greediness.
 */
package io.lepanto.operator.regex;
