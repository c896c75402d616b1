package io.lepanto.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import io.lepanto.common.codec.ClusterVersion;
import io.lepanto.common.codec.DiskFormat;
import io.lepanto.common.codec.RecordCodec;
import io.lepanto.common.codec.Since;
import io.lepanto.common.error.SqlState;
import io.lepanto.rpc.MessageType;
import io.lepanto.rpc.RequestType;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Pins what nodes send and store, with a line for each disk format, message type, component,
 * constant and subtype. It covers every type whose class literal a method of Lepanto may receive.
 */
final class FormatsTest {
  private record Sample(
      boolean flag,
      long absent,
      double ratio,
      long[] numbers,
      Object scalar,
      Map<String, SqlState> states) {}

  private final Set<Class<?>> types = new TreeSet<>(Comparator.comparing(Class::getName));
  private final Set<String> messages = new TreeSet<>();

  @Test
  void keepsTheFormatsOfEverySupportedVersion() throws IOException, ReflectiveOperationException {
    for (JavaClass owner : ArchitectureTest.CLASSES) {
      collectDeclarations(owner);
    }
    List<String> actual = describeFormats(ClusterVersion.getNewest());
    if (Boolean.getBoolean("lepanto.pinFormats")) {
      Files.write(getFile(ClusterVersion.getNewest()), actual);
    }
    assertThat(getFile(ClusterVersion.getNewest()))
        .as("A format has changed. Follow docs/upgrades.md, and run bin/pin-formats.")
        .hasContent(String.join("\n", actual));
    for (int version = ClusterVersion.getOldest();
        version < ClusterVersion.getNewest();
        version++) {
      assertThat(describeFormats(version))
          .containsSubsequence(Files.readAllLines(getFile(version)));
    }
  }

  private static Path getFile(int version) {
    return Path.of("src/test/resources/formats/version-%d.txt".formatted(version));
  }

  private void collectDeclarations(JavaClass owner) throws ReflectiveOperationException {
    owner.getCodeUnitCallsFromSelf().stream()
        .filter(call -> call.getTargetOwner().getName().startsWith("io.lepanto."))
        .filter(
            call ->
                call.getTarget().getRawParameterTypes().stream()
                    .anyMatch(type -> type.isEquivalentTo(Class.class)))
        .flatMap(call -> call.getOrigin().getReferencedClassObjects().stream())
        .forEach(literal -> collectTypes(literal.getValue().reflect()));
    for (JavaField declared : owner.getFields()) {
      if (declared.getRawType().getPackageName().equals(MessageType.class.getPackageName())
          && Modifier.isStatic(declared.reflect().getModifiers())) {
        Field field = declared.reflect();
        field.setAccessible(true);
        if (field.get(null) instanceof MessageType<?>
            || field.get(null) instanceof RequestType<?, ?>) {
          messages.add(removePackages(field.get(null).toString()));
        }
      }
    }
  }

  private void collectTypes(Type type) {
    if (type instanceof ParameterizedType generic) {
      Stream.of(generic.getActualTypeArguments()).forEach(this::collectTypes);
    } else if (type instanceof Class<?> plain
        && plain.getName().startsWith("io.lepanto.")
        && (plain.isRecord() || plain.isEnum() || plain.isSealed())
        && types.add(plain)) {
      RecordCodec.of(plain); // It fails if two names have the same hash.
      if (plain.isRecord()) {
        Stream.of(plain.getRecordComponents())
            .map(RecordComponent::getGenericType)
            .forEach(this::collectTypes);
      } else if (!plain.isEnum()) {
        Stream.of(plain.getPermittedSubclasses()).forEach(this::collectTypes);
      }
    }
  }

  /** A type's constants or subtypes share a line, since an older build cannot skip a new one. */
  private List<String> describeFormats(int version) {
    Sample sample =
        new Sample(true, 0, 0.5, new long[] {1, 300}, 7L, Map.of("a", SqlState.DISK_FULL));
    List<String> lines = new ArrayList<>();
    lines.add("sample " + HexFormat.of().formatHex(RecordCodec.of(Sample.class).encode(sample)));
    for (DiskFormat format : DiskFormat.values()) {
      lines.add(
          "disk %s oldest=%d written=%d"
              .formatted(format, format.getOldestVersion(), format.getVersion(version)));
    }
    lines.addAll(messages);
    for (Class<?> type : types) {
      String name = removePackages(type.getName());
      if (type.isRecord()) {
        selectMembers(type.getRecordComponents(), version)
            .forEach(
                component ->
                    lines.add(
                        "%s.%s %s"
                            .formatted(
                                name,
                                component.getName(),
                                removePackages(component.getGenericType().getTypeName()))));
      } else {
        Stream<String> variants =
            type.isEnum()
                ? selectMembers(type.getFields(), version)
                    .filter(Field::isEnumConstant)
                    .map(Field::getName)
                : selectMembers(type.getPermittedSubclasses(), version).map(Class::getSimpleName);
        lines.add(name + " " + variants.sorted().toList());
      }
    }
    return lines;
  }

  private static <T extends AnnotatedElement> Stream<T> selectMembers(T[] members, int version) {
    return Stream.of(members)
        .filter(
            member ->
                !(member.getAnnotation(Since.class) instanceof Since since)
                    || since.value() <= version);
  }

  private static String removePackages(String text) {
    return text.replaceAll("(class |interface )?\\b(io|java)(\\.[a-z]+)+\\.", "");
  }
}
