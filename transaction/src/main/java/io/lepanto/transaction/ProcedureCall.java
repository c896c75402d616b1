package io.lepanto.transaction;

/** A request for the {@link ProcedureHandler} at the primary of one fragment. */
@SuppressWarnings("ArrayRecordComponent") // An opaque payload that is never compared.
public record ProcedureCall(int fragmentId, byte[] request) {}
