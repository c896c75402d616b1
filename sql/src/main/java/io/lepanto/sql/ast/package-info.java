/** The syntax tree that the parser produces, rooted at {@link Statement}. */
package io.lepanto.sql.ast;
