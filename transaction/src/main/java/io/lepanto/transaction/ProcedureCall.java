package io.lepanto.transaction;

/** A request for the {@link ProcedureHandler} at the primary of one fragment. */
public record ProcedureCall(int fragmentId, byte[] request) {}
