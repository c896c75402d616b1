package io.lepanto.sql.parser;

import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.SessionStatement;
import io.lepanto.sql.ast.SessionStatement.SetSetting;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.ast.TransactionStatement;
import io.lepanto.sql.parser.Token.Kind;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses transaction control and the statements that act on session state. */
final class SessionStatementParser {
  /** The first keywords of the statements that this class parses. */
  static final Set<String> KEYWORDS =
      Identifiers.splitWords(
          "begin start commit end rollback abort savepoint release set reset show deallocate discard");

  private final TokenStream tokens;

  SessionStatementParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  Statement parseStatement() {
    return switch (tokens.readLabel()) {
      case "begin" -> {
        tokens.acceptAny("work", "transaction");
        yield new TransactionStatement.Begin("BEGIN", parseOptionalModes());
      }
      case "start" -> {
        tokens.expectTokens("transaction");
        yield new TransactionStatement.Begin("START TRANSACTION", parseOptionalModes());
      }
      case "commit", "end" -> parseTransactionEnd(new TransactionStatement.Commit());
      case "abort" -> parseTransactionEnd(new TransactionStatement.Rollback());
      case "rollback" ->
          tokens.acceptTokens("to")
                  || tokens.acceptTokens("work", "to")
                  || tokens.acceptTokens("transaction", "to")
              ? new TransactionStatement.RollbackToSavepoint(parseSavepointName())
              : parseTransactionEnd(new TransactionStatement.Rollback());
      case "savepoint" -> new TransactionStatement.CreateSavepoint(tokens.readIdentifier().name());
      case "release" -> new TransactionStatement.ReleaseSavepoint(parseSavepointName());
      case "set" -> parseSet();
      case "reset" -> {
        tokens.refuseKeywords("session", "authorization");
        yield new SessionStatement.ResetSetting(parseSettingNameOrAll());
      }
      case "show" -> new SessionStatement.ShowSetting(parseSettingNameOrAll());
      case "deallocate" -> {
        tokens.acceptTokens("prepare");
        yield new SessionStatement.Deallocate(
            tokens.acceptTokens("all") ? null : tokens.readIdentifier().name());
      }
      default -> {
        if (tokens.acceptAny("temp", "temporary")) {
          yield new DefinitionStatement.DiscardTemporary(false);
        } else if (tokens.acceptTokens("sequences")) {
          yield new SessionStatement.DiscardSequences();
        }
        tokens.refuseAnyKeyword("DISCARD", "plans");
        tokens.expectTokens("all");
        yield new SessionStatement.DiscardAll();
      }
    };
  }

  private Statement parseTransactionEnd(Statement statement) {
    tokens.refuseFeature(tokens.isAt("prepared"), "a prepared transaction");
    tokens.acceptAny("work", "transaction");
    tokens.refuseKeywords("and", "chain");
    tokens.acceptTokens("and", "no", "chain");
    return statement;
  }

  private String parseSavepointName() {
    return tokens.acceptTokens("savepoint") && tokens.isAtStatementEnd()
        ? "savepoint"
        : tokens.readIdentifier().name();
  }

  private @Nullable Boolean parseOptionalModes() {
    return tokens.isAtStatementEnd() ? null : parseModes();
  }

  /** Parses transaction modes, and returns whether the last access mode, if any, is READ ONLY. */
  private @Nullable Boolean parseModes() {
    Boolean isReadOnly = null;
    do {
      switch (tokens.expectAny("isolation", "read", "not", "deferrable")) {
        case "isolation" -> parseIsolationLevel();
        case "read" -> isReadOnly = tokens.expectAny("only", "write").equals("only");
        case "not" -> tokens.expectTokens("deferrable");
        default -> {
          // A read-only transaction never has a serialization failure, as DEFERRABLE requests.
        }
      }
    } while (tokens.acceptTokens(",") || !tokens.isAtStatementEnd());
    return isReadOnly;
  }

  private void parseIsolationLevel() {
    tokens.expectTokens("level");
    if (tokens.acceptTokens("read")) {
      tokens.expectAny("committed", "uncommitted");
    } else if (!tokens.acceptTokens("serializable")) {
      tokens.expectTokens("repeatable", "read");
    }
  }

  private Statement parseSet() {
    if (tokens.acceptTokens("session", "characteristics")) {
      tokens.expectTokens("as", "transaction");
      return new TransactionStatement.SetSessionCharacteristics(parseModes());
    }
    tokens.refuseKeywords("session", "authorization");
    boolean isLocal = !tokens.acceptTokens("session") && tokens.acceptTokens("local");
    tokens.refuseKeywords("session", "authorization");
    tokens.refuseAnyKeyword("SET", "constraints", "xml", "catalog");
    if (tokens.acceptTokens("transaction")) {
      return tokens.acceptTokens("snapshot")
          ? new TransactionStatement.SetSnapshot(tokens.expectKind(Kind.STRING))
          : new TransactionStatement.SetTransaction(parseModes());
    }
    if (tokens.acceptTokens("time", "zone")) {
      return new SetSetting("timezone", parseTimeZone(), isLocal);
    }
    if (tokens.acceptTokens("role")) {
      tokens.acceptAny("to", "=");
      return new SetSetting("role", parseValues(), isLocal);
    }
    if (tokens.acceptTokens("names")) {
      return new SetSetting("client_encoding", parseValues(), isLocal);
    }
    if (tokens.acceptTokens("schema")) {
      return new SetSetting("search_path", parseSchemas(), isLocal);
    }
    String name = parseSettingName();
    tokens.refuseKeywords("from", "current");
    tokens.expectAny("to", "=");
    return new SetSetting(
        name, name.equals("search_path") ? parseSchemas() : parseValues(), isLocal);
  }

  private List<String> parseSchemas() {
    return parseValues().stream().map(Identifiers::quoteIdentifier).toList();
  }

  private List<String> parseTimeZone() {
    if (!tokens.acceptTokens("interval")) {
      return tokens.acceptTokens("local") ? List.of() : parseValues();
    }
    tokens.refuseFeature(tokens.isAt("("), "a precision in the interval of a time zone");
    String offset = tokens.expectKind(Kind.STRING);
    if (offset.matches("[+-]?\\d+:\\d+")) {
      tokens.acceptTokens("hour", "to", "minute");
    }
    tokens.refuseFeature(
        tokens.isAtAny(TypeNameParser.INTERVAL_FIELDS),
        "this field in the interval of a time zone");
    return List.of("INTERVAL '" + offset + "'");
  }

  private List<String> parseValues() {
    return tokens.acceptTokens("default")
        ? List.of()
        : tokens.parseList(() -> OptionParser.readValue(tokens));
  }

  private @Nullable String parseSettingNameOrAll() {
    if (tokens.acceptTokens("time", "zone")) {
      return "timezone";
    } else if (tokens.acceptTokens("transaction", "isolation", "level")) {
      return "transaction_isolation";
    } else if (tokens.acceptTokens("session", "authorization")) {
      return "session_authorization";
    }
    return tokens.acceptTokens("all") ? null : parseSettingName();
  }

  private String parseSettingName() {
    StringBuilder name = new StringBuilder(tokens.readIdentifier().name());
    while (tokens.acceptTokens(".")) {
      name.append('.').append(tokens.readIdentifier().name());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }
}
