package io.lepanto.common.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Map;

/**
 * The codec of one record class, for {@link RecordCodec}. All components are composed into one
 * method handle for each direction, which the JIT compiles as a unit and without boxing.
 */
final class ComponentsCodec implements Codec<Object> {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  /** The suffixes of the methods of {@link BinaryWriter} and {@link BinaryReader}. */
  private static final Map<Class<?>, String> PRIMITIVE_ENCODINGS =
      Map.of(
          boolean.class,
          "Boolean",
          int.class,
          "VarInt",
          long.class,
          "VarLong",
          double.class,
          "Double");

  private final MethodHandle encoder;
  private final MethodHandle decoder;

  ComponentsCodec(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] componentTypes = new Class<?>[components.length];
    MethodHandle[] readers = new MethodHandle[components.length];
    MethodHandle writer = MethodHandles.empty(methodType(void.class, BinaryWriter.class, type));
    try {
      for (int index = components.length - 1; index >= 0; index--) {
        RecordComponent component = components[index];
        componentTypes[index] = component.getType();
        readers[index] = createReader(component);
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        writer =
            MethodHandles.foldArguments(
                writer,
                MethodHandles.filterArguments(
                    createWriter(component), 1, LOOKUP.unreflect(accessor)));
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
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("a record accessor threw a checked exception", failure);
    }
  }

  @Override
  public Object read(BinaryReader reader) {
    try {
      return (Object) decoder.invokeExact(reader);
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("a record constructor threw a checked exception", failure);
    }
  }

  /** Returns a handle of type {@code (BinaryWriter, component)void}. */
  private static MethodHandle createWriter(RecordComponent component)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    String encoding = PRIMITIVE_ENCODINGS.get(type);
    if (encoding != null) {
      return LOOKUP.findVirtual(
          BinaryWriter.class, "write" + encoding, methodType(void.class, type));
    }
    return LOOKUP
        .bind(
            new RecordCodec.Field(component.getGenericType()),
            "write",
            methodType(void.class, BinaryWriter.class, Object.class))
        .asType(methodType(void.class, BinaryWriter.class, type));
  }

  /** Returns a handle of type {@code (BinaryReader)component}. */
  private static MethodHandle createReader(RecordComponent component)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    String encoding = PRIMITIVE_ENCODINGS.get(type);
    if (encoding != null) {
      return LOOKUP.findVirtual(BinaryReader.class, "read" + encoding, methodType(type));
    }
    return LOOKUP
        .bind(
            new RecordCodec.Field(component.getGenericType()),
            "read",
            methodType(Object.class, BinaryReader.class))
        .asType(methodType(type, BinaryReader.class));
  }
}
