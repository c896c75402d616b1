package io.lepanto.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lepanto.common.type.ByteString;
import io.lepanto.operator.function.FunctionRegistry;
import io.lepanto.sql.analyzer.Analyzer;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.parser.Parser;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Existing data directories hold these bytes. */
final class RelationCodecTest {
  private static final String DEFINITIONS =
      """
      CREATE TABLE t (a int PRIMARY KEY CHECK (a > 0), b numeric(5, 2) DEFAULT 1, UNIQUE (a, b));
      CREATE VIEW v AS SELECT a FROM t
      """;
  private static final String SECOND_VERSION_TABLE =
      """
      0200010274020102010401010000010102000102010001020100010401010261010106010100000000010102
      6201010a0a04000101023100010c745f706b65790102010112745f615f636865636b010a61203e2030010201
      0100010401000102010001040100010201010102740401040104010100000101020001040100010201020100
      0104010102610101060101000000000101026201010a0a040001010231000112745f615f625f6b6579010001
      000100
      """;

  private static final String FIRST_VERSION_VIEW =
      """
      010201027606010201010261010106010100010000011e53454c45435420612046524f4d2074010201
      0102740401020100
      """;
  private static final String FIRST_VERSION_TABLE =
      """
      0100010274020102010401010000010102000102010001020100010401010261010106010100000000010102
      6201010a0a04000101023100010c745f706b65790102010112745f615f636865636b010a61203e2030010201
      0104010001020101027404010401040101000001010200010401000102010201000104010102610101060101
      000000000101026201010a0a040001010231000112745f615f625f6b6579010001000100
      """;

  @Test
  void readsWhatItWrites() {
    for (Relation relation : defineRelations()) {
      assertThat(RelationCodec.decodeRelation(RelationCodec.encodeRelation(relation)))
          .isEqualTo(relation);
    }
  }

  @Test
  void readsPositionalVersions() {
    List<Relation> expected = defineRelations();
    assertThat(decodeHex(FIRST_VERSION_TABLE)).isEqualTo(expected.getFirst());
    assertThat(decodeHex(SECOND_VERSION_TABLE)).isEqualTo(expected.getFirst());
    assertThat(decodeHex(FIRST_VERSION_VIEW)).isEqualTo(expected.getLast());
  }

  @Test
  void rejectsUnknownFormatVersion() {
    assertThatThrownBy(() -> RelationCodec.decodeRelation(ByteString.wrap(new byte[] {4})))
        .hasMessageContaining("version=4");
  }

  private static Relation decodeHex(String text) {
    return RelationCodec.decodeRelation(
        ByteString.wrap(HexFormat.of().parseHex(text.replace("\n", ""))));
  }

  private static List<Relation> defineRelations() {
    Analyzer analyzer = new Analyzer(FunctionRegistry.getSignatures());
    AtomicLong lastId = new AtomicLong();
    CatalogSnapshot catalog = CatalogSnapshot.EMPTY;
    for (var statement : Parser.parseStatements(DEFINITIONS)) {
      AnalyzedDefinition definition =
          analyzer.analyzeDefinition(
              (DefinitionStatement) statement, catalog, lastId::incrementAndGet);
      catalog = catalog.applyChanges(definition.changes());
    }
    return new ArrayList<>(catalog.listUserRelations());
  }
}
