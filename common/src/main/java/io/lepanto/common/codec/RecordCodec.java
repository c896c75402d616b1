package io.lepanto.common.codec;

import io.lepanto.common.type.ByteString;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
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
 * Derives a {@link Codec} from a type's declaration, for messages and plans.
 *
 * <p>It supports records, sealed interfaces, enums, {@code List}, {@code Set}, {@code Map}, {@code
 * boolean}, {@code int}, {@code long}, {@code double}, {@code String}, {@code byte[]}, {@code
 * int[]}, {@code long[]}, {@link ByteString}, and {@code Object} for a SQL scalar. Any reference
 * may be null.
 *
 * <p>The encoding follows declaration order and carries no version, so it suits peers that run the
 * same protocol version and never a file.
 */
public final class RecordCodec {
  private static final Map<Class<?>, Codec<Object>> BASIC_CODECS =
      Map.ofEntries(
          defineBasic(Boolean.class, BinaryWriter::writeBoolean, BinaryReader::readBoolean),
          defineBasic(Integer.class, BinaryWriter::writeVarInt, BinaryReader::readVarInt),
          defineBasic(Long.class, BinaryWriter::writeVarLong, BinaryReader::readVarLong),
          defineBasic(String.class, BinaryWriter::writeString, BinaryReader::readString),
          defineBasic(byte[].class, BinaryWriter::writeBytes, BinaryReader::readBytes),
          defineBasic(long[].class, RecordCodec::writeLongArray, RecordCodec::readLongArray),
          defineBasic(
              int[].class,
              (writer, values) ->
                  writeLongArray(writer, Arrays.stream(values).asLongStream().toArray()),
              reader -> Arrays.stream(readLongArray(reader)).mapToInt(Math::toIntExact).toArray()),
          defineBasic(
              Double.class,
              (writer, value) -> writer.writeLong(Double.doubleToRawLongBits(value)),
              reader -> Double.longBitsToDouble(reader.readLong())),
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

  private static Codec<Object> createCodec(Class<?> type) {
    Codec<Object> basicCodec = BASIC_CODECS.get(MethodType.methodType(type).wrap().returnType());
    if (basicCodec != null) {
      return basicCodec;
    } else if (type.isRecord()) {
      return new ComponentsCodec(type);
    } else if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return new LambdaCodec(
          (writer, value) -> writer.writeVarInt(((Enum<?>) value).ordinal()),
          reader -> constants[reader.readVarInt()]);
    } else if (type.isSealed()) {
      return createSealedCodec(List.of(type.getPermittedSubclasses()));
    }
    throw new IllegalArgumentException("RecordCodec does not support " + type);
  }

  private static Codec<Object> createSealedCodec(List<Class<?>> subtypes) {
    return new LambdaCodec(
        (writer, value) -> {
          int tag = 0;
          while (!subtypes.get(tag).isInstance(value)) {
            tag++;
          }
          writer.writeVarInt(tag);
          CODECS.get(subtypes.get(tag)).write(writer, value);
        },
        reader -> CODECS.get(subtypes.get(reader.readVarInt())).read(reader));
  }

  private static Codec<Object> createGenericCodec(Type type) {
    if (type instanceof Class<?> plainType) {
      // The lookup is deferred because types may be recursive.
      return new LambdaCodec(
          (writer, value) -> CODECS.get(plainType).write(writer, value),
          reader -> CODECS.get(plainType).read(reader));
    }
    ParameterizedType parameterizedType = (ParameterizedType) type;
    Type rawType = parameterizedType.getRawType();
    Type[] arguments = parameterizedType.getActualTypeArguments();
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
          writer.writeVarInt(map.size());
          for (Map.Entry<?, ?> entry : map.entrySet()) {
            keyField.write(writer, entry.getKey());
            valueField.write(writer, entry.getValue());
          }
        },
        reader -> {
          Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
          for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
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

  private static void writeLongArray(BinaryWriter writer, long[] values) {
    writer.writeVarInt(values.length);
    writer.writeLongs(values, values.length);
  }

  private static long[] readLongArray(BinaryReader reader) {
    long[] values = new long[reader.readVarInt()];
    reader.readLongs(values, values.length);
    return values;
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

  /** A record component or collection element. A presence byte precedes a reference. */
  private record Field(Codec<Object> codec, boolean isPrimitive) {
    Field(Type type) {
      this(createGenericCodec(type), type instanceof Class<?> plain && plain.isPrimitive());
    }

    void write(BinaryWriter writer, @Nullable Object value) {
      if (!isPrimitive) {
        writer.writeBoolean(value != null);
      }
      if (value != null) {
        codec.write(writer, value);
      }
    }

    @Nullable Object read(BinaryReader reader) {
      return isPrimitive || reader.readBoolean() ? codec.read(reader) : null;
    }
  }

  private static final class ComponentsCodec implements Codec<Object> {
    private final Field[] fields;
    private final MethodHandle[] accessors;
    private final MethodHandle constructor;

    ComponentsCodec(Class<?> type) {
      RecordComponent[] components = type.getRecordComponents();
      fields = new Field[components.length];
      accessors = new MethodHandle[components.length];
      try {
        for (int index = 0; index < components.length; index++) {
          Method accessor = components[index].getAccessor();
          accessor.setAccessible(true);
          fields[index] = new Field(components[index].getGenericType());
          accessors[index] =
              MethodHandles.lookup().unreflect(accessor).asType(MethodType.genericMethodType(1));
        }
        Constructor<?> canonicalConstructor =
            type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonicalConstructor.setAccessible(true);
        constructor =
            MethodHandles.lookup()
                .unreflectConstructor(canonicalConstructor)
                .asType(MethodType.genericMethodType(components.length))
                .asSpreader(Object[].class, components.length);
      } catch (ReflectiveOperationException failure) {
        throw new IllegalArgumentException("cannot access the components of " + type, failure);
      }
    }

    @Override
    public void write(BinaryWriter writer, Object value) {
      try {
        for (int index = 0; index < fields.length; index++) {
          fields[index].write(writer, (Object) accessors[index].invokeExact(value));
        }
      } catch (RuntimeException | Error failure) {
        throw failure;
      } catch (Throwable failure) {
        throw new IllegalStateException("a record accessor threw a checked exception", failure);
      }
    }

    @Override
    public Object read(BinaryReader reader) {
      @Nullable Object[] arguments = new Object[fields.length];
      for (int index = 0; index < fields.length; index++) {
        arguments[index] = fields[index].read(reader);
      }
      try {
        return (Object) constructor.invokeExact(arguments);
      } catch (RuntimeException | Error failure) {
        throw failure;
      } catch (Throwable failure) {
        throw new IllegalStateException("a record constructor threw a checked exception", failure);
      }
    }
  }
}
