package io.lepanto.sql.parser;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.AccessStatement;
import io.lepanto.sql.ast.AccessStatement.PrivilegeItem;
import io.lepanto.sql.ast.AccessStatement.RoleName;
import io.lepanto.sql.ast.AccessStatement.RoleOptions;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.SessionStatement;
import io.lepanto.sql.parser.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses GRANT, REVOKE, OWNER TO, and the statements that define roles. */
final class AccessParser {
  private static final Set<String> VERBS = Set.of("create", "alter", "drop");

  /** Attributes that every role has, so that naming them changes nothing. */
  private static final Set<String> FIXED_ATTRIBUTES =
      Identifiers.splitWords("inherit nobypassrls nocreatedb nocreaterole noreplication");

  private static final Set<String> UNSUPPORTED_ATTRIBUTES =
      Identifiers.splitWords(
          "admin bypassrls createdb createrole in noinherit rename replication reset role set sysid unencrypted user valid");

  private static final Set<String> OTHER_OBJECT_KEYWORDS =
      Identifiers.splitWords(
          "all domain foreign function language large parameter procedure routine tablespace type");

  private final TokenStream tokens;
  private final List<RoleName> groups = new ArrayList<>();

  AccessParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  static boolean isAtAccessStatement(TokenStream tokens) {
    if (!tokens.isAtAny(VERBS)) {
      return tokens.isAt("grant") || tokens.isAt("revoke");
    }
    if (tokens.isAt("alter", "table")
        || tokens.isAt("alter", "view")
        || tokens.isAt("alter", "sequence")) {
      int nameEnd = tokens.peekToken(3).matchesText(".") ? 5 : 3;
      return tokens.peekToken(nameEnd).matchesText("owner")
          && tokens.peekToken(nameEnd + 1).matchesText("to");
    }
    return tokens.peekToken(1).matchesText("role") || tokens.peekToken(1).matchesText("user");
  }

  AccessStatement parseStatement() {
    String verb = tokens.readToken().value();
    if (!VERBS.contains(verb)) {
      return parseGrant(verb.equals("grant"));
    }
    String noun = tokens.readToken().value();
    if (noun.equals("table") || noun.equals("view") || noun.equals("sequence")) {
      RelationName relation = tokens.readRelationName();
      tokens.expectTokens("owner", "to");
      return new AccessStatement.ChangeOwner(noun, relation, parseRoleName());
    }
    tokens.refuseFeature(
        tokens.isAt("mapping", "for") || tokens.isAt("mapping", "if"), "USER MAPPING");
    return switch (verb) {
      case "create" -> {
        boolean ifNotExists = tokens.acceptTokens("if", "not", "exists");
        String name = tokens.readIdentifier().name();
        RoleOptions options = parseOptions(true);
        boolean canLogin = Objects.requireNonNullElse(options.canLogin(), noun.equals("user"));
        yield new AccessStatement.CreateRole(
            name,
            ifNotExists,
            new RoleOptions(
                options.isSuperuser(), canLogin, options.password(), options.connectionLimit()),
            List.copyOf(groups));
      }
      case "alter" -> parseAlteration(parseRoleName());
      default -> {
        boolean ifExists = tokens.acceptTokens("if", "exists");
        yield new AccessStatement.DropRoles(
            tokens.parseList(() -> tokens.readIdentifier().name()), ifExists);
      }
    };
  }

  private RoleOptions parseOptions(boolean isCreate) {
    Boolean isSuperuser = null;
    Boolean canLogin = null;
    String password = null;
    Integer connectionLimit = null;
    tokens.acceptTokens("with");
    while (!tokens.isAtStatementEnd()) {
      if (tokens.isAt("superuser") || tokens.isAt("nosuperuser")) {
        checkUnset(isSuperuser);
        isSuperuser = tokens.readToken().matchesText("superuser");
      } else if (tokens.isAt("login") || tokens.isAt("nologin")) {
        checkUnset(canLogin);
        canLogin = tokens.readToken().matchesText("login");
      } else if (tokens.acceptTokens("password") || tokens.acceptTokens("encrypted", "password")) {
        checkUnset(password);
        password = tokens.acceptTokens("null") ? "" : tokens.expectKind(Kind.STRING);
      } else if (tokens.acceptTokens("connection", "limit")) {
        checkUnset(connectionLimit);
        connectionLimit = parseConnectionLimit();
      } else if (isCreate
          && (tokens.acceptTokens("in", "role") || tokens.acceptTokens("in", "group"))) {
        groups.addAll(tokens.parseList(this::parseRoleName));
      } else if (tokens.isAtAny(FIXED_ATTRIBUTES)) {
        tokens.readToken();
      } else if (tokens.isAtAny(UNSUPPORTED_ATTRIBUTES)) {
        throw tokens.createUnsupported(
            "the role option " + tokens.peekToken().value().toUpperCase(Locale.ROOT));
      } else {
        throw tokens.createSyntaxError();
      }
    }
    return new RoleOptions(isSuperuser, canLogin, password, connectionLimit);
  }

  private int parseConnectionLimit() {
    String text = (tokens.acceptTokens("-") ? "-" : "") + tokens.readToken().value();
    if (!text.matches("-1|\\d{1,9}")) {
      throw new DatabaseException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid connection limit: " + text);
    }
    return Integer.parseInt(text);
  }

  private AccessStatement parseAlteration(RoleName role) {
    if (!tokens.isAt("set") && !tokens.isAt("reset")) {
      return new AccessStatement.AlterRole(role, parseOptions(false));
    }
    int position = tokens.getPosition();
    return switch (new SessionStatementParser(tokens).parseStatement()) {
      case SessionStatement.SetSetting set when !set.isLocal() ->
          new AccessStatement.ChangeRoleSetting(
              role, set.name(), set.values().isEmpty() ? null : String.join(", ", set.values()));
      case SessionStatement.ResetSetting reset ->
          new AccessStatement.ChangeRoleSetting(role, reset.name(), null);
      default ->
          throw TokenStream.createSyntaxError(
              "ALTER ROLE can only set a configuration parameter", position);
    };
  }

  private void checkUnset(@Nullable Object option) {
    if (option != null) {
      throw TokenStream.createSyntaxError("conflicting or redundant options", tokens.getPosition());
    }
  }

  private AccessStatement parseGrant(boolean isGrant) {
    tokens.refuseFeature(tokens.peekToken(1).matchesText("option"), "REVOKE of an option");
    List<PrivilegeItem> items = tokens.parseList(this::parsePrivilege);
    List<String> names = items.stream().map(PrivilegeItem::name).toList();
    boolean hasColumns = items.stream().anyMatch(item -> !item.columns().isEmpty());
    if (!hasColumns && !tokens.isAt("on")) {
      return new AccessStatement.ChangeMembership(isGrant, names, parseGrantees(isGrant));
    }
    tokens.expectTokens("on");
    if (!hasColumns && (acceptObjectKind("schema") || isAtObjectKind("database"))) {
      return parseSchemaGrant(isGrant, names);
    }
    List<RelationName> relations = List.of();
    boolean isOnSequences = acceptObjectKind("sequence") || tokens.isAt("all", "sequences");
    if (tokens.acceptTokens("all", isOnSequences ? "sequences" : "tables", "in", "schema")) {
      expectName("schema", "public");
    } else {
      tokens.refuseFeature(
          OTHER_OBJECT_KEYWORDS.stream().anyMatch(this::isAtObjectKind),
          "a privilege on this kind of object");
      tokens.acceptTokens("table");
      relations = tokens.parseList(tokens::readRelationName);
    }
    return new AccessStatement.ChangeTablePrivileges(
        isGrant, items, relations, isOnSequences, parseGrantees(isGrant));
  }

  /** Every role may connect and use the schema, and none can create schemas. */
  private AccessStatement parseSchemaGrant(boolean isGrant, List<String> privileges) {
    boolean isDatabase = acceptObjectKind("database");
    String kind = isDatabase ? "database" : "schema";
    expectName(kind, isDatabase ? "lepanto" : "public");
    for (String privilege : privileges) {
      boolean isUniversal =
          privilege.equals("all") || privilege.equals(isDatabase ? "connect" : "usage");
      tokens.refuseFeature(
          !(isGrant && isUniversal) && (isDatabase || !privilege.equals("create")),
          "%s %s ON %s"
              .formatted(isGrant ? "GRANT" : "REVOKE", privilege, kind)
              .toUpperCase(Locale.ROOT));
    }
    boolean includesCreate =
        !isDatabase && (privileges.contains("create") || privileges.contains("all"));
    return new AccessStatement.ChangeSchemaPrivileges(
        isGrant, includesCreate, parseGrantees(isGrant));
  }

  /** Tells a keyword such as SCHEMA from a table of that name. */
  private boolean isAtObjectKind(String keyword) {
    return tokens.isAt(keyword)
        && !Set.of("to", "from", ",", ".").contains(tokens.peekToken(1).getBareText());
  }

  private boolean acceptObjectKind(String keyword) {
    return isAtObjectKind(keyword) && tokens.acceptTokens(keyword);
  }

  private void expectName(String kind, String expectedName) {
    String name = tokens.readIdentifier().name();
    tokens.refuseFeature(
        !name.equals(expectedName), "a privilege on the %s \"%s\"".formatted(kind, name));
  }

  private PrivilegeItem parsePrivilege() {
    String name = tokens.acceptTokens("all", "privileges") ? "all" : tokens.readLabel();
    return new PrivilegeItem(name, tokens.readOptionalIdentifierList());
  }

  private List<RoleName> parseGrantees(boolean isGrant) {
    tokens.expectTokens(isGrant ? "to" : "from");
    List<RoleName> grantees = tokens.parseList(this::parseRoleName);
    tokens.refuseFeature(tokens.isAt("with"), "WITH GRANT OPTION or WITH ADMIN OPTION");
    tokens.refuseFeature(tokens.isAt("granted"), "GRANTED BY");
    if (!isGrant) {
      // Without grant options, no privilege depends on another.
      tokens.acceptAny("cascade", "restrict");
    }
    return grantees;
  }

  private RoleName parseRoleName() {
    return new RoleName(
        tokens.acceptAny("current_user", "current_role", "session_user")
            ? null
            : tokens.readIdentifier().name());
  }
}
