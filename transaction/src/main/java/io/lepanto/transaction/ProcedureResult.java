package io.lepanto.transaction;

/**
 * The answer of a {@link ProcedureHandler}.
 *
 * @param response opaque; a commit logs it, so that the gateway can fetch it after a failover
 * @param isFailed whether the procedure failed, which aborts its transaction on every fragment
 */
public record ProcedureResult(byte[] response, boolean isFailed) {}
