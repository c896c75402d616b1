package io.lepanto.common.codec;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The codec of an enum or a sealed interface, for {@link RecordCodec}. */
final class VariantCodec implements Codec<Object> {
  /** {@code member} is an enum constant or the class of a subtype. */
  private record Variant(Object member, String name, WireType wireType, @Nullable Since since) {}

  private final Class<?> type;
  private final Variant[] variants;
  private final int[] tags;

  VariantCodec(Class<?> type) {
    this.type = type;
    Object[] members = type.isEnum() ? type.getEnumConstants() : type.getPermittedSubclasses();
    variants = Arrays.stream(members).map(VariantCodec::describeVariant).toArray(Variant[]::new);
    tags =
        Arrays.stream(variants)
            .mapToInt(variant -> variant.wireType().createTag(variant.name()))
            .toArray();
    WireType.checkNamesDiffer(tags, type);
  }

  @Override
  public void write(BinaryWriter writer, Object value) {
    int index = type.isInterface() ? 0 : ((Enum<?>) value).ordinal();
    while (variants[index].member() instanceof Class<?> subtype && !subtype.isInstance(value)) {
      index++;
    }
    Variant variant = variants[index];
    ClusterVersion.checkActive(variant.since(), variant.name());
    writer.writeTag(tags[index]);
    if (variant.member() instanceof Class<?> subtype) {
      RecordCodec.getCodec(subtype).write(writer, value);
    }
  }

  @Override
  public Object read(BinaryReader reader) {
    int tag = reader.readTag();
    int index = WireType.findName(tags, tag);
    if (index < 0 || tags[index] != tag) {
      throw new DatabaseException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a value is unknown to this build: type=%s, tag=%d".formatted(type.getSimpleName(), tag));
    }
    ClusterVersion.observeValue(variants[index].since());
    Object member = variants[index].member();
    return member instanceof Class<?> subtype ? RecordCodec.getCodec(subtype).read(reader) : member;
  }

  private static Variant describeVariant(Object member) {
    if (member instanceof Class<?> subtype) {
      return new Variant(
          member,
          subtype.getSimpleName(),
          WireType.of(subtype),
          subtype.getAnnotation(Since.class));
    }
    Enum<?> constant = (Enum<?>) member;
    try {
      Since since =
          constant.getDeclaringClass().getField(constant.name()).getAnnotation(Since.class);
      return new Variant(member, constant.name(), WireType.NULL, since);
    } catch (NoSuchFieldException failure) {
      throw new IllegalStateException("an enum constant has no field: " + constant, failure);
    }
  }
}
