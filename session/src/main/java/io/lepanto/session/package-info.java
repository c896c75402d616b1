/**
 * A client's session, apart from the bytes of the protocol. {@link SessionManager} opens a {@link
 * Session}, which turns each {@link Request} into responses on the event loop.
 *
 * <ul>
 *   <li>Parse and Bind: {@link StatementBinder}, with the node's plan cache in {@link
 *       StatementCompiler}.
 *   <li>Execute: {@link PortalRunner} chooses among {@link ControlStatements}, the {@link
 *       KeyedPipeline} and a {@link WorkerStatement}.
 *   <li>Transactions: {@link SessionTransaction} is one attempt, and {@link ReplayLog} repeats it.
 * </ul>
 */
package io.lepanto.session;
