package io.lepanto.rpc;

import io.lepanto.common.io.TrafficClass;

/**
 * Declares a one-way message. Keep it in a constant that the sender and the handler share.
 *
 * @param name unique in the cluster, as {@code service.operation}
 * @param messageClass a record or sealed interface that {@code RecordCodec} supports
 */
public record MessageType<M>(String name, Class<M> messageClass, TrafficClass trafficClass) {}
