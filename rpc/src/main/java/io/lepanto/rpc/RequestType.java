package io.lepanto.rpc;

import io.lepanto.common.io.TrafficClass;

/**
 * Declares a request and its response, which travel in the same traffic class.
 *
 * @param name unique in the cluster, as {@code service.operation}
 * @param requestClass a record or sealed interface that {@code RecordCodec} supports
 * @param responseClass likewise
 */
public record RequestType<Q, R>(
    String name, Class<Q> requestClass, Class<R> responseClass, TrafficClass trafficClass) {}
