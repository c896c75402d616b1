package io.lepanto.sql.parser;

import io.lepanto.common.format.TypeCodec;
import io.lepanto.common.type.DataType;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.DefinitionStatement.Alteration;
import io.lepanto.sql.ast.DefinitionStatement.IdentityClause;
import io.lepanto.sql.ast.DefinitionStatement.SequenceOptions;
import io.lepanto.sql.ast.DefinitionStatement.SequenceOwner;
import io.lepanto.sql.ast.Identifier;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.TypeName;
import io.lepanto.sql.catalog.TableProperties.Identity;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses the statements on sequences, and the identity clauses of columns. One instance serves one.
 */
final class SequenceParser {
  private static final Set<String> NUMERIC_OPTIONS =
      Identifiers.splitWords("cache increment maxvalue minvalue restart start");

  private final TokenStream tokens;
  private final Map<String, @Nullable Long> values = new HashMap<>();
  private @Nullable TypeName type;
  private @Nullable SequenceOwner owner;
  private @Nullable RelationName sequenceName;

  SequenceParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  /** Parses what follows CREATE SEQUENCE. */
  DefinitionStatement parseCreate(boolean isTemporary) {
    boolean ifNotExists = tokens.acceptTokens("if", "not", "exists");
    return new DefinitionStatement.CreateSequence(
        DefinitionParser.readNewName(tokens, isTemporary), ifNotExists, parseOptions());
  }

  /** Parses what follows ALTER SEQUENCE. */
  DefinitionStatement parseAlter() {
    boolean ifExists = tokens.acceptTokens("if", "exists");
    RelationName name = tokens.readRelationName();
    tokens.refuseAnyKeyword("ALTER SEQUENCE ...", "set", "owner");
    if (tokens.isAtStatementEnd()) {
      throw tokens.createSyntaxError();
    }
    return tokens.isAt("rename")
        ? new RenameParser(tokens)
            .parseRename(DefinitionStatement.Rename.Command.SEQUENCE, name, ifExists)
        : new DefinitionStatement.AlterSequence(name, ifExists, parseOptions());
  }

  /** Parses a clause that begins with GENERATED. */
  IdentityClause parseIdentity() {
    Identity identity = parseGenerated();
    tokens.refuseFeature(tokens.isAt("as", "("), "a generated column");
    tokens.expectTokens("as", "identity");
    return new IdentityClause(
        identity,
        tokens.isAt("(") ? tokens.parseParenthesized(this::parseOptions) : SequenceOptions.NONE);
  }

  /**
   * Parses what follows ALTER COLUMN {@code column}, or returns null unless it concerns an
   * identity.
   */
  @Nullable Alteration parseIdentityAlteration(Identifier column) {
    if (tokens.acceptTokens("add")) {
      return new DefinitionStatement.AddIdentity(column, parseIdentity());
    } else if (tokens.acceptTokens("drop", "identity")) {
      return new DefinitionStatement.DropIdentity(column, tokens.acceptTokens("if", "exists"));
    } else if (!isAtIdentityOption()) {
      return null;
    }
    Identity identity = Identity.NONE;
    while (isAtIdentityOption()) {
      tokens.acceptTokens("set");
      if (tokens.isAt("generated")) {
        identity = parseGenerated();
      } else {
        parseOption();
      }
    }
    return new DefinitionStatement.AlterIdentity(
        column, new IdentityClause(identity, createOptions()));
  }

  private boolean isAtIdentityOption() {
    String second = tokens.peekToken(1).getBareText();
    return tokens.isAt("restart")
        || (tokens.isAt("set")
            && (NUMERIC_OPTIONS.contains(second)
                || Set.of("generated", "no", "cycle").contains(second)));
  }

  private Identity parseGenerated() {
    tokens.expectTokens("generated");
    if (tokens.acceptTokens("always")) {
      return Identity.ALWAYS;
    }
    tokens.expectTokens("by", "default");
    return Identity.BY_DEFAULT;
  }

  private SequenceOptions parseOptions() {
    while (tokens.isAtKind(Token.Kind.WORD)) {
      parseOption();
    }
    return createOptions();
  }

  private SequenceOptions createOptions() {
    return new SequenceOptions(Collections.unmodifiableMap(values), type, owner, sequenceName);
  }

  private void parseOption() {
    int position = tokens.getPosition();
    String name = tokens.peekToken().getBareText();
    Long value = null;
    if (tokens.acceptTokens("no")) {
      name = tokens.expectAny("minvalue", "maxvalue", "cycle");
    } else if (tokens.acceptTokens("cycle")) {
      value = 1L;
    } else if (tokens.acceptTokens("as")) {
      type = new TypeNameParser(tokens).parseTypeName();
    } else if (tokens.acceptTokens("sequence", "name")) {
      sequenceName = tokens.readRelationName();
    } else if (tokens.acceptTokens("owned", "by")) {
      owner = parseOwner();
    } else {
      tokens.expectAny(NUMERIC_OPTIONS.toArray(String[]::new));
      boolean hasKeyword =
          name.equals("increment")
              ? tokens.acceptTokens("by")
              : name.endsWith("start") && tokens.acceptTokens("with");
      if (hasKeyword
          || !name.equals("restart")
          || tokens.isAtKind(Token.Kind.NUMBER)
          || tokens.isAt("-")) {
        String sign = !tokens.acceptTokens("+") && tokens.acceptTokens("-") ? "-" : "";
        value =
            (Long)
                TypeCodec.of(DataType.BIGINT, ZoneOffset.UTC)
                    .parseText(sign + tokens.expectKind(Token.Kind.NUMBER));
      }
    }
    if (values.containsKey(name)) {
      throw TokenStream.createSyntaxError("conflicting or redundant options", position);
    }
    values.put(name, value);
  }

  private SequenceOwner parseOwner() {
    int position = tokens.getPosition();
    List<String> names = new ArrayList<>();
    do {
      names.addFirst(tokens.readLabel());
    } while (names.size() < 3 && tokens.acceptTokens("."));
    if (names.size() == 1 && !names.contains("none")) {
      throw TokenStream.createSyntaxError("invalid OWNED BY option", position);
    }
    return new SequenceOwner(
        names.size() == 1
            ? null
            : new RelationName(names.size() == 3 ? names.getLast() : null, names.get(1), position),
        new Identifier(names.getFirst(), position));
  }
}
