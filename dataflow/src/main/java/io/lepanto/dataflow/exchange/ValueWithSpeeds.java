package io.lepanto.dataflow.exchange;

import io.lepanto.common.codec.Codec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** The encoded value of a reduction, with node speeds that so need no messages of their own. */
record ValueWithSpeeds(byte[] value, Map<Integer, Integer> speedsByNode) {
  static <T> ValueWithSpeeds combineParts(
      List<ValueWithSpeeds> parts, Codec<T> codec, Function<List<T>, T> combiner) {
    Map<Integer, Integer> speedsByNode = new HashMap<>();
    parts.forEach(part -> speedsByNode.putAll(part.speedsByNode));
    T total = combiner.apply(parts.stream().map(part -> codec.decode(part.value)).toList());
    return new ValueWithSpeeds(codec.encode(total), speedsByNode);
  }
}
