package io.lepanto.common.codec;

import io.lepanto.common.type.ByteString;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives a {@link Codec} from a type's declaration, for messages, plans and the catalog.
 *
 * <p>It supports records, sealed interfaces, enums, {@code List}, {@code Set}, {@code Map}, {@code
 * boolean}, {@code int}, {@code long}, {@code double}, {@code String}, {@code byte[]}, {@code
 * int[]}, {@code long[]}, {@link ByteString}, and {@code Object} for a SQL scalar. Any reference
 * may be null.
 *
 * <p>Components, enum constants and subtypes are {@linkplain WireType tagged} by their names, so
 * builds whose declarations differ understand each other. A component that is zero, false, null or
 * an empty collection is omitted, and an absent one is read as that. An unknown component is
 * skipped, and an unknown constant or subtype is an error; {@link Since} keeps them from being
 * written too early. Components must keep their relative order.
 */
public final class RecordCodec {
  private static final Map<Class<?>, Codec<Object>> BASIC_CODECS =
      Map.ofEntries(
          defineBasic(
              Boolean.class,
              (writer, value) -> writer.writeVarInt(value ? 1 : 0),
              BinaryReader::readBoolean),
          defineBasic(Integer.class, BinaryWriter::writeVarInt, BinaryReader::readVarInt),
          defineBasic(Long.class, BinaryWriter::writeVarLong, BinaryReader::readVarLong),
          defineBasic(String.class, BinaryWriter::writeString, BinaryReader::readString),
          defineBasic(byte[].class, BinaryWriter::writeBytes, BinaryReader::readBytes),
          defineBasic(long[].class, BinaryWriter::writeLongArray, BinaryReader::readLongArray),
          defineBasic(
              int[].class,
              (writer, values) ->
                  writer.writeLongArray(Arrays.stream(values).asLongStream().toArray()),
              reader -> Arrays.stream(reader.readLongArray()).mapToInt(Math::toIntExact).toArray()),
          defineBasic(
              Double.class,
              (writer, value) -> writer.writeVarLong(Double.doubleToRawLongBits(value)),
              reader -> Double.longBitsToDouble(reader.readVarLong())),
          defineBasic(
              ByteString.class,
              (writer, value) -> writer.writeBytes(value.getBytes()),
              reader -> ByteString.wrap(reader.readBytes())),
          defineBasic(
              Object.class,
              BinaryWriter::writeValue,
              reader -> Objects.requireNonNull(reader.readValue())));

  private static final ClassValue<Codec<Object>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<Object> computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private RecordCodec() {}

  /** Returns the shared, thread-safe codec of {@code type}. */
  @SuppressWarnings("unchecked") // CODECS maps each class to a codec of that class.
  public static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) CODECS.get(type);
  }

  /** Returns a record with {@code valuesByName}, whose other components are as if omitted. */
  public static <T> T createRecord(Class<T> type, Map<String, @Nullable Object> valuesByName) {
    BinaryWriter writer = new BinaryWriter();
    for (RecordComponent component : type.getRecordComponents()) {
      Object value = valuesByName.get(component.getName());
      if (value != null) {
        writer.writeTag(WireType.of(component.getType()).createTag(component.getName()));
        new Field(component.getGenericType()).getCodec().write(writer, value);
      }
    }
    writer.writeByte(WireType.END.ordinal());
    return of(type).decode(writer.toByteArray());
  }

  static Codec<Object> getCodec(Class<?> type) {
    return CODECS.get(type);
  }

  private static Codec<Object> createCodec(Class<?> type) {
    Codec<Object> basicCodec = BASIC_CODECS.get(MethodType.methodType(type).wrap().returnType());
    if (basicCodec != null) {
      return basicCodec;
    } else if (type.isRecord()) {
      return new ComponentsCodec(type);
    } else if (type.isEnum() || type.isSealed()) {
      return new VariantCodec(type);
    }
    throw new IllegalArgumentException("RecordCodec does not support " + type);
  }

  private static Codec<Object> createGenericCodec(ParameterizedType type) {
    Type rawType = type.getRawType();
    Type[] arguments = type.getActualTypeArguments();
    if (rawType.equals(List.class)) {
      return createCollectionCodec(new Field(arguments[0]), ArrayList::new);
    } else if (rawType.equals(Set.class)) {
      return createCollectionCodec(new Field(arguments[0]), LinkedHashSet::new);
    } else if (rawType.equals(Map.class)) {
      return createMapCodec(new Field(arguments[0]), new Field(arguments[1]));
    }
    throw new IllegalArgumentException("RecordCodec does not support " + type);
  }

  private static Codec<Object> createCollectionCodec(
      Field element, Supplier<Collection<@Nullable Object>> factory) {
    return new LambdaCodec(
        (writer, value) -> {
          Collection<?> collection = (Collection<?>) value;
          writer.writeVarInt(collection.size());
          for (Object member : collection) {
            element.write(writer, member);
          }
        },
        reader -> {
          Collection<@Nullable Object> collection = factory.get();
          for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            collection.add(element.read(reader));
          }
          return collection;
        });
  }

  private static Codec<Object> createMapCodec(Field keyField, Field valueField) {
    return new LambdaCodec(
        (writer, value) -> {
          Map<?, ?> map = (Map<?, ?>) value;
          writer.writeVarInt(2 * map.size());
          for (Map.Entry<?, ?> entry : map.entrySet()) {
            keyField.write(writer, entry.getKey());
            valueField.write(writer, entry.getValue());
          }
        },
        reader -> {
          Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
          for (int remaining = reader.readVarInt(); remaining > 0; remaining -= 2) {
            map.put(keyField.read(reader), valueField.read(reader));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  private static <T> Map.Entry<Class<?>, Codec<Object>> defineBasic(
      Class<T> type, BiConsumer<BinaryWriter, T> encoder, Function<BinaryReader, T> decoder) {
    return Map.entry(
        type,
        new LambdaCodec(
            (writer, value) -> encoder.accept(writer, type.cast(value)), decoder::apply));
  }

  private record LambdaCodec(
      BiConsumer<BinaryWriter, Object> encoder, Function<BinaryReader, Object> decoder)
      implements Codec<Object> {
    @Override
    public void write(BinaryWriter writer, Object value) {
      encoder.accept(writer, value);
    }

    @Override
    public Object read(BinaryReader reader) {
      return decoder.apply(reader);
    }
  }

  /** A record component or a collection element of a reference type. */
  static final class Field {
    private final Class<?> type;
    private final WireType wireType;

    /** Resolved on first use, because types may be recursive. Racing threads store equal codecs. */
    private volatile @Nullable Codec<Object> codec;

    Field(Type genericType) {
      if (genericType instanceof ParameterizedType generic) {
        type = (Class<?>) generic.getRawType();
        codec = createGenericCodec(generic);
      } else {
        type = (Class<?>) genericType;
      }
      wireType = WireType.of(type);
    }

    boolean isOmitted(@Nullable Object value) {
      if (wireType != WireType.LIST) {
        return value == null;
      }
      return value != null
          && (type == Map.class
              ? ((Map<?, ?>) value).isEmpty()
              : ((Collection<?>) value).isEmpty());
    }

    @Nullable Object createOmittedValue() {
      if (wireType != WireType.LIST) {
        return null;
      } else if (type == Map.class) {
        return Collections.emptyMap();
      }
      return type == List.class ? new ArrayList<>() : new LinkedHashSet<>();
    }

    void write(BinaryWriter writer, @Nullable Object element) {
      writer.writeByte((element == null ? WireType.NULL : wireType).ordinal());
      if (element != null) {
        getCodec().write(writer, element);
      }
    }

    @Nullable Object read(BinaryReader reader) {
      return reader.readByte() == WireType.NULL.ordinal() ? null : getCodec().read(reader);
    }

    Codec<Object> getCodec() {
      Codec<Object> resolved = codec;
      if (resolved == null) {
        resolved = CODECS.get(type);
        codec = resolved;
      }
      return resolved;
    }
  }
}
