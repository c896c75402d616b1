package io.lepanto.common.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lepanto.common.codec.BinaryWriter;
import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.type.DataType;
import io.lepanto.common.type.TypeKind;
import io.lepanto.common.type.TypeOids;
import io.lepanto.common.vector.ColumnVector;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TypeCodecTest {
  static Stream<Object[]> listSamples() {
    return Stream.of(
        new Object[] {DataType.BOOLEAN, List.of("f", "t")},
        new Object[] {
          DataType.BIGINT, List.of("-9223372036854775808", "-1", "0", "9223372036854775807")
        },
        new Object[] {
          DataType.DOUBLE, List.of("-Infinity", "-1.5", "5e-324", "0.1", "1e+15", "NaN")
        },
        new Object[] {
          DataType.NUMERIC, List.of("-12.50", "-0.05", "0.00", "7", "123456789012345678901.5")
        },
        new Object[] {DataType.createNumeric(6, 2), List.of("-9999.99", "-0.01", "0.00", "12.30")},
        new Object[] {DataType.createString(TypeKind.CHAR, 3), List.of("   ", "a  ", "añb")},
        new Object[] {DataType.BYTEA, List.of("\\x", "\\x00ff", "\\x80")},
        new Object[] {DataType.UUID, List.of("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")},
        new Object[] {
          DataType.DATE, List.of("-infinity", "0044-03-15 BC", "2024-02-29", "12345-01-01")
        },
        new Object[] {
          DataType.TIMESTAMPTZ, List.of("1999-12-31 23:59:59.999999+00", "2000-01-01 00:00:00+00")
        },
        new Object[] {
          DataType.INTERVAL, List.of("-1 years +02:00:00", "00:00:00.5", "1 mon", "31 days")
        },
        new Object[] {
          DataType.createArray(DataType.NUMERIC),
          List.of("{}", "{-1.5}", "{0,2}", "{0,NULL}", "{10}")
        },
        new Object[] {
          DataType.createArray(DataType.BYTEA), List.of("{\"\\\\x00\",NULL}", "{\"\\\\x0001\"}")
        });
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void preservesValuesAndOrderThroughVectorsAndScalars(DataType type, List<String> ascendingTexts) {
    TypeCodec codec = TypeCodec.of(type, ZoneOffset.UTC);
    ColumnVector vector = ColumnVector.create(type.getRepresentation());
    for (String text : ascendingTexts) {
      byte[] padded = ("#" + text + "#").getBytes(UTF_8);
      int index = vector.extend(1);
      codec.parseText(padded, 1, padded.length - 2, vector, index);
      assertThat(vector.getValue(index)).isEqualTo(codec.parseText(text));

      BinaryWriter output = new BinaryWriter();
      codec.formatBinary(vector, index, output);
      codec.parseBinary(output.getBuffer(), 0, output.getSize(), vector, index);
      output.truncate(0);
      codec.formatText(vector, index, output);
      assertThat(new String(output.toByteArray(), UTF_8)).isEqualTo(text);
      if (index > 0) {
        assertThat(vector.compareValues(index - 1, vector, index)).isNegative();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSamples")
  void acceptsOrCleanlyRefusesDamagedInput(DataType type, List<String> texts) {
    TypeCodec codec = TypeCodec.of(type, ZoneId.of("Europe/Berlin"));
    Random random = new Random(1);
    for (int iteration = 0; iteration < 5000; iteration++) {
      String text = texts.get(iteration % texts.size());
      BinaryWriter binary = new BinaryWriter();
      codec.formatBinary(codec.parseText(text), binary);
      boolean isBinary = random.nextBoolean();
      byte[] original = isBinary ? binary.toByteArray() : text.getBytes(UTF_8);
      byte[] damaged =
          Arrays.copyOf(original, Math.max(1, original.length + random.nextInt(-1, 2)));
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt(isBinary ? 256 : 128);
      Object value;
      try {
        value =
            isBinary
                ? codec.parseBinary(damaged, 0, damaged.length)
                : codec.parseText(damaged, 0, damaged.length);
      } catch (DatabaseException failure) {
        assertThat(failure.getSqlState().getCode()).matches("22...|0A000|42804");
        continue;
      }
      assertThat(codec.parseText(codec.formatText(value))).isEqualTo(value);
    }
  }

  @Test
  void findsEveryTypeByItsOid() {
    listSamples()
        .map(sample -> TypeOids.getOid((DataType) sample[0]))
        .forEach(oid -> assertThat(TypeOids.getOid(TypeOids.findType(oid))).isEqualTo(oid));
  }
}
