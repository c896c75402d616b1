/**
 * The PostgreSQL wire protocol, starting at {@link PgWireServer}: it decodes messages into a
 * session's requests, and encodes the responses.
 */
package io.lepanto.server.pgwire;
