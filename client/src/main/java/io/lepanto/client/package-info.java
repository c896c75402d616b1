/**
 * A client library over pgjdbc. {@link TerminalClient} retries and hedges idempotent transactions
 * across nodes. It shares no code with the server.
 */
package io.lepanto.client;
