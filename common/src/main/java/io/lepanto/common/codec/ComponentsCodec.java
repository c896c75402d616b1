package io.lepanto.common.codec;

import static java.lang.invoke.MethodType.methodType;

import io.lepanto.common.codec.RecordCodec.Field;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/**
 * The codec of one record class, for {@link RecordCodec}. All components are composed into one
 * method handle for each direction, which the JIT compiles as a unit and without boxing.
 */
final class ComponentsCodec implements Codec<Object> {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  private final Class<?> type;
  private final int[] tags;
  private final MethodHandle encoder;
  private final MethodHandle decoder;

  ComponentsCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    this.type = type;
    tags =
        Arrays.stream(components)
            .mapToInt(component -> WireType.of(component.getType()).createTag(component.getName()))
            .toArray();
    WireType.checkNamesDiffer(tags, type);
    Class<?>[] componentTypes = new Class<?>[components.length];
    MethodHandle[] readers = new MethodHandle[components.length];
    MethodHandle writer = MethodHandles.empty(methodType(void.class, BinaryWriter.class, type));
    try {
      for (int index = components.length - 1; index >= 0; index--) {
        RecordComponent component = components[index];
        componentTypes[index] = component.getType();
        Component tagged =
            new Component(
                component.getName(), tags[index], tags, component.getAnnotation(Since.class));
        readers[index] = createReader(component, tagged);
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        writer =
            MethodHandles.foldArguments(
                writer,
                MethodHandles.filterArguments(
                    createWriter(component, tagged), 1, LOOKUP.unreflect(accessor)));
      }
      Constructor<?> constructor = type.getDeclaredConstructor(componentTypes);
      constructor.setAccessible(true);
      // The filters run from left to right, each on the same reader.
      decoder =
          MethodHandles.permuteArguments(
                  MethodHandles.filterArguments(
                      LOOKUP.unreflectConstructor(constructor), 0, readers),
                  methodType(type, BinaryReader.class),
                  new int[components.length])
              .asType(methodType(Object.class, BinaryReader.class));
    } catch (ReflectiveOperationException failure) {
      throw new IllegalArgumentException("cannot access the components of " + type, failure);
    }
    encoder = writer.asType(methodType(void.class, BinaryWriter.class, Object.class));
  }

  @Override
  public void write(BinaryWriter writer, Object value) {
    try {
      encoder.invokeExact(writer, value);
      writer.writeByte(WireType.END.ordinal());
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("a record accessor threw a checked exception", failure);
    }
  }

  @Override
  public Object read(BinaryReader reader) {
    try {
      Object value = (Object) decoder.invokeExact(reader);
      if (Component.skipUnknown(tags, reader) != 0) {
        throw new DatabaseException(
            SqlState.DATA_CORRUPTED, "a component has another order or wire type in " + type);
      }
      reader.skipBytes(1);
      return value;
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("a record constructor threw a checked exception", failure);
    }
  }

  /** Returns a handle of type {@code (BinaryWriter, component)void}. */
  private static MethodHandle createWriter(RecordComponent component, Component tagged)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    MethodHandle writer =
        type.isPrimitive()
            ? LOOKUP.bind(
                tagged, "writeNumber", methodType(void.class, BinaryWriter.class, long.class))
            : LOOKUP
                .bind(
                    tagged,
                    "writeReference",
                    methodType(void.class, Field.class, BinaryWriter.class, Object.class))
                .bindTo(new Field(component.getGenericType()));
    if (type == double.class) {
      writer =
          MethodHandles.filterArguments(
              writer,
              1,
              LOOKUP.findStatic(Double.class, "doubleToRawLongBits", methodType(long.class, type)));
    }
    return MethodHandles.explicitCastArguments(
        writer, methodType(void.class, BinaryWriter.class, type));
  }

  /** Returns a handle of type {@code (BinaryReader)component}. */
  private static MethodHandle createReader(RecordComponent component, Component tagged)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    MethodHandle reader =
        type.isPrimitive()
            ? LOOKUP.bind(tagged, "readNumber", methodType(long.class, BinaryReader.class))
            : LOOKUP
                .bind(
                    tagged,
                    "readReference",
                    methodType(Object.class, Field.class, BinaryReader.class))
                .bindTo(new Field(component.getGenericType()));
    if (type == double.class) {
      reader =
          MethodHandles.filterReturnValue(
              reader,
              LOOKUP.findStatic(Double.class, "longBitsToDouble", methodType(type, long.class)));
    }
    return MethodHandles.explicitCastArguments(reader, methodType(type, BinaryReader.class));
  }
}
