package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.ErrorField;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.ast.AccessStatement;
import io.lepanto.sql.ast.AccessStatement.RoleName;
import io.lepanto.sql.ast.AccessStatement.RoleOptions;
import io.lepanto.sql.security.AccessList;
import io.lepanto.sql.security.RoleDescriptor;
import io.lepanto.sql.security.RoleSettings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Analyzes the statements that change roles and memberships. Each method returns its tag. */
final class RoleAnalyzer {
  /** Bounds the time for which reading the catalog occupies an event loop. */
  private static final int MAX_ROLE_COUNT = 10_000;

  private final PolicyEditor editor;
  private final UnaryOperator<String> passwordEncoder;

  RoleAnalyzer(PolicyEditor editor, UnaryOperator<String> passwordEncoder) {
    this.editor = editor;
    this.passwordEncoder = passwordEncoder;
  }

  String createRole(AccessStatement.CreateRole create) {
    editor.getPrincipal().checkSuperuser("create roles");
    String name = create.name();
    if (name.startsWith("pg_") || name.equals("public") || name.equals("none")) {
      throw createError(SqlState.RESERVED_NAME, "role name \"%s\" is reserved".formatted(name));
    }
    if (editor.getPolicy().findRole(name) != null) {
      skipOrFail(
          create.ifNotExists(),
          SqlState.DUPLICATE_OBJECT,
          "role \"%s\" already exists".formatted(name));
    } else if (editor.getPolicy().listRoles().size() >= MAX_ROLE_COUNT) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "too many roles: the limit is " + MAX_ROLE_COUNT);
    } else {
      List<Long> groupIds =
          create.groups().stream().map(group -> editor.getRole(group).id()).distinct().toList();
      putRole(
          new RoleDescriptor(editor.allocateId(), name, 0, false, false, null, groupIds),
          create.options(),
          groupIds);
    }
    return "CREATE ROLE";
  }

  String alterRole(AccessStatement.AlterRole alter) {
    RoleDescriptor role = editor.getRole(alter.role());
    RoleOptions options = alter.options();
    if (role.id() != editor.getPrincipal().id()
        || options.isSuperuser() != null
        || options.canLogin() != null
        || options.connectionLimit() != null) {
      editor.getPrincipal().checkSuperuser("change anything but one's own password");
    }
    checkChangeable(role);
    putRole(role, options, role.groupIds());
    editor.invalidatePlans(role.id());
    return "ALTER ROLE";
  }

  String changeSetting(AccessStatement.ChangeRoleSetting change) {
    editor.getPrincipal().checkSuperuser("change the settings of a role");
    RoleDescriptor role = editor.getRole(change.role());
    checkChangeable(role);
    RoleSettings settings = editor.getPolicy().getRoleSettings(role);
    Map<String, String> values = new TreeMap<>();
    if (change.name() != null) {
      values.putAll(settings.values());
      values.compute(change.name(), (_, _) -> change.value());
    }
    putSettings(role, settings.connectionLimit(), values);
    putRole(role, RoleOptions.UNCHANGED, role.groupIds());
    return "ALTER ROLE";
  }

  String dropRoles(AccessStatement.DropRoles drop) {
    editor.getPrincipal().checkSuperuser("drop roles");
    for (String name : drop.names()) {
      RoleDescriptor role = editor.getPolicy().findRole(name);
      if (role == null) {
        skipOrFail(
            drop.ifExists(),
            SqlState.UNDEFINED_OBJECT,
            "role \"%s\" does not exist".formatted(name));
        continue;
      }
      if (role.id() == editor.getPrincipal().id()) {
        throw createError(SqlState.OBJECT_IN_USE, "current user cannot be dropped");
      }
      checkChangeable(role);
      checkUnreferenced(role, AccessList.SCHEMA, "schema public");
      editor
          .listRelations()
          .forEach(
              relation -> checkUnreferenced(role, relation.name(), "relation " + relation.name()));
      putSettings(role, RoleSettings.NO_LIMIT, Map.of());
      editor.replaceEntry(role.getKey(), null);
      editor.invalidatePlans(role.id());
    }
    return "DROP ROLE";
  }

  String changeMembership(AccessStatement.ChangeMembership change) {
    editor.getPrincipal().checkSuperuser("grant or revoke roles");
    List<RoleDescriptor> groups =
        change.groups().stream().map(name -> editor.getRole(new RoleName(name))).toList();
    for (RoleName memberName : change.members()) {
      RoleDescriptor member = editor.getRole(memberName);
      checkChangeable(member);
      Set<Long> groupIds = new LinkedHashSet<>();
      editor.getPolicy().listGroups(member).forEach(group -> groupIds.add(group.id()));
      for (RoleDescriptor group : groups) {
        if (!change.isGrant()) {
          groupIds.remove(group.id());
        } else if (editor
            .getPolicy()
            .resolvePrincipal(group.id())
            .rolesById()
            .containsKey(member.id())) {
          throw createError(
              SqlState.INVALID_GRANT_OPERATION,
              "role \"%s\" is a member of role \"%s\"".formatted(group.name(), member.name()));
        } else {
          groupIds.add(group.id());
          editor.lockAncestors(group);
        }
      }
      putRole(member, RoleOptions.UNCHANGED, List.copyOf(groupIds));
      editor.invalidatePlans(member.id());
    }
    return change.isGrant() ? "GRANT ROLE" : "REVOKE ROLE";
  }

  private void putRole(RoleDescriptor role, RoleOptions options, List<Long> groupIds) {
    if (options.connectionLimit() != null) {
      putSettings(
          role, options.connectionLimit(), editor.getPolicy().getRoleSettings(role).values());
    }
    String password = options.password();
    String verifier = role.verifier();
    if (password != null) {
      verifier = password.isEmpty() ? null : passwordEncoder.apply(password);
    }
    editor.replaceEntry(
        role.getKey(),
        new RoleDescriptor(
            role.id(),
            role.name(),
            editor.allocateId(),
            Objects.requireNonNullElse(options.isSuperuser(), role.isSuperuser()),
            Objects.requireNonNullElse(options.canLogin(), role.canLogin()),
            verifier,
            groupIds));
  }

  /** Empty settings have no row. */
  private void putSettings(RoleDescriptor role, int connectionLimit, Map<String, String> values) {
    RoleSettings settings =
        new RoleSettings(role.name(), editor.allocateId(), connectionLimit, values);
    if (connectionLimit != RoleSettings.NO_LIMIT || !values.isEmpty()) {
      editor.replaceEntry(settings.getKey(), settings);
    } else if (editor.getPolicy().findEntry(settings.getKey()) != null) {
      editor.replaceEntry(settings.getKey(), null);
    }
  }

  private void checkUnreferenced(RoleDescriptor role, String relationName, String description) {
    AccessList list = editor.getAccessList(relationName);
    boolean isOwner = list.ownerId() == role.id();
    if (isOwner || list.grants().stream().anyMatch(grant -> grant.granteeId() == role.id())) {
      throw createError(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "role \"%s\" cannot be dropped because some objects depend on it"
                  .formatted(role.name()))
          .withField(ErrorField.DETAIL, (isOwner ? "owner of " : "privileges for ") + description);
    }
  }

  private void skipOrFail(boolean skips, SqlState sqlState, String message) {
    if (!skips) {
      throw createError(sqlState, message);
    }
    editor.addNotice(message + ", skipping");
  }

  private static void checkChangeable(RoleDescriptor role) {
    if (role.isBuiltIn()) {
      throw DatabaseException.createUnsupported(
              "changing the built-in role \"%s\"".formatted(role.name()))
          .withField(ErrorField.HINT, "The password of lepanto is in each node's password_file.");
    }
  }
}
