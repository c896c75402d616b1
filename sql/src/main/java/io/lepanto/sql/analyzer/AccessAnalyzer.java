package io.lepanto.sql.analyzer;

import static io.lepanto.sql.analyzer.result.AnalysisErrors.createError;

import io.lepanto.common.error.DatabaseException;
import io.lepanto.common.error.SqlState;
import io.lepanto.sql.analyzer.query.SequenceCalls;
import io.lepanto.sql.analyzer.result.AnalysisErrors;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition;
import io.lepanto.sql.analyzer.result.AnalyzedDefinition.CatalogChange;
import io.lepanto.sql.ast.AccessStatement;
import io.lepanto.sql.ast.AccessStatement.PrivilegeItem;
import io.lepanto.sql.ast.AccessStatement.RoleName;
import io.lepanto.sql.ast.DefinitionStatement;
import io.lepanto.sql.ast.RelationName;
import io.lepanto.sql.ast.Statement;
import io.lepanto.sql.catalog.Catalog;
import io.lepanto.sql.catalog.ForeignKey;
import io.lepanto.sql.catalog.Relation;
import io.lepanto.sql.catalog.SequenceDescriptor;
import io.lepanto.sql.catalog.TableDescriptor;
import io.lepanto.sql.catalog.TemporaryNames;
import io.lepanto.sql.security.AccessList;
import io.lepanto.sql.security.AccessList.Grant;
import io.lepanto.sql.security.AccessPolicy;
import io.lepanto.sql.security.Principal;
import io.lepanto.sql.security.Privilege;
import io.lepanto.sql.security.Requirement;
import io.lepanto.sql.security.RoleDescriptor;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** Analyzes one {@link AccessStatement}, or authorizes one DDL statement, for one role. */
public final class AccessAnalyzer {
  private final PolicyEditor editor;

  /** {@code idGenerator} yields ids that the cluster has never used. */
  public AccessAnalyzer(
      Catalog catalog, AccessPolicy policy, long roleId, LongSupplier idGenerator) {
    editor = new PolicyEditor(catalog, policy, roleId, idGenerator);
  }

  /** {@code passwordEncoder} turns the text after PASSWORD into a verifier. */
  public AnalyzedDefinition analyzeStatement(
      AccessStatement statement, UnaryOperator<String> passwordEncoder) {
    RoleAnalyzer roles = new RoleAnalyzer(editor, passwordEncoder);
    return editor.createDefinition(
        switch (statement) {
          case AccessStatement.CreateRole create -> roles.createRole(create);
          case AccessStatement.AlterRole alter -> roles.alterRole(alter);
          case AccessStatement.ChangeRoleSetting change -> roles.changeSetting(change);
          case AccessStatement.DropRoles drop -> roles.dropRoles(drop);
          case AccessStatement.ChangeMembership change -> roles.changeMembership(change);
          case AccessStatement.ChangeTablePrivileges change -> changeTablePrivileges(change);
          case AccessStatement.ChangeSchemaPrivileges change -> changeSchemaPrivileges(change);
          case AccessStatement.ChangeOwner change -> changeOwner(change);
        });
  }

  /**
   * Fails with 42501 unless the role may make the changes of {@code definition}. Returns it with
   * the access lists of the relations that it creates and drops.
   */
  public AnalyzedDefinition authorizeDefinition(
      DefinitionStatement statement, AnalyzedDefinition definition) {
    Principal principal = editor.getPrincipal();
    AccessPolicy policy = editor.getPolicy();
    for (CatalogChange change : definition.changes()) {
      Relation before = change.before();
      if (TemporaryNames.isTemporary(change.name())) {
        // A temporary table takes disk space, which a role that only reads cannot otherwise do.
        if (before == null && !policy.canWriteAnyRelation(principal.id())) {
          throw createError(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied to create temporary tables: the role has no privilege to write");
        }
        continue;
      } else if (!(statement instanceof DefinitionStatement.Rename)) {
        policy.checkRequirements(principal.id(), listReferenceRequirements(change));
      }
      if (before == null) {
        if (!policy.hasPrivilege(principal, AccessList.SCHEMA, Privilege.CREATE)) {
          throw createError(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema public");
        }
        if (statement instanceof DefinitionStatement.Rename rename) {
          AccessList list = policy.getAccessList(rename.relation().name());
          editor.putAccessList(change.name(), list.ownerId(), list.grants());
        } else {
          // The sequence of an added column belongs to the owner of its table.
          long ownerId =
              statement instanceof DefinitionStatement.AlterTable alter
                  ? policy.getAccessList(alter.name().name()).ownerId()
                  : principal.id();
          if (ownerId != RoleDescriptor.ADMINISTRATOR.id()) {
            editor.putAccessList(change.name(), ownerId, List.of());
          }
        }
      } else if (statement instanceof DefinitionStatement.Truncate
          && before instanceof TableDescriptor) {
        policy.checkRequirements(
            principal.id(), List.of(new Requirement(before, Privilege.TRUNCATE, Set.of(), null)));
      } else if (isNamed(statement, before)) {
        editor.checkOwnership(before);
      }
      if (change.after() == null) {
        editor.replaceEntry(AccessList.formatKey(change.name()), null);
      }
    }
    new CommentAnalyzer(editor).applyDefinition(statement, definition);
    if (definition.load() != null) {
      policy.checkRequirements(principal.id(), definition.load().requirements());
    }
    return new AnalyzedDefinition(
        definition.commandTag(),
        definition.changes(),
        definition.load(),
        definition.dependencies(),
        definition.notices(),
        editor.listChanges(),
        definition.validations(),
        definition.stagedTables());
  }

  private List<Requirement> listReferenceRequirements(CatalogChange change) {
    List<ForeignKey> previous =
        change.before() instanceof TableDescriptor table
            ? table.properties().foreignKeys()
            : List.of();
    List<ForeignKey> keys =
        change.after() instanceof TableDescriptor table
            ? table.properties().foreignKeys()
            : List.of();
    return keys.stream()
        .filter(key -> !key.isAmong(previous) && !key.parentName().equals(change.name()))
        .map(
            key ->
                new Requirement(
                    getRelation(key.parentName()),
                    Privilege.REFERENCES,
                    Set.copyOf(key.parentColumns()),
                    null))
        .toList();
  }

  private Relation getRelation(String name) {
    return editor.getRelation(
        new RelationName(Catalog.USER_SCHEMA, name, AnalysisErrors.NO_POSITION));
  }

  /** Returns whether {@code statement} changes a relation by name, and not as a dependent. */
  private static boolean isNamed(DefinitionStatement statement, Relation relation) {
    String relationName = relation.name();
    return switch (statement) {
      case DefinitionStatement.Drop drop ->
          drop.names().stream().anyMatch(name -> name.name().equals(relationName));
      case DefinitionStatement.AlterTable alter -> alter.name().name().equals(relationName);
      case DefinitionStatement.Rename rename ->
          rename.relation().name().equals(relationName)
              || IndexAnalyzer.hasIndex(relation, rename.relation().name());
      case DefinitionStatement.DropSequences _ -> relation instanceof SequenceDescriptor;
      case DefinitionStatement.CreateTable _ -> false;
      default -> true;
    };
  }

  /**
   * Analyzes LOCK TABLE. Its tables become dependencies. If the mode excludes writers, they also
   * get new versions, which locks their catalog rows as DDL does.
   */
  public AnalyzedDefinition analyzeLock(Statement.LockTables lock) {
    List<Privilege> sufficient =
        new ArrayList<>(List.of(Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE));
    if (!lock.excludesWriters()) {
      sufficient.addFirst(lock.isAccessShare() ? Privilege.SELECT : Privilege.INSERT);
    }
    for (RelationName name : lock.tables()) {
      Relation relation = editor.getRelation(name);
      if (!(relation instanceof TableDescriptor)) {
        throw DatabaseException.createUnsupported("locking a " + relation.getKindName());
      }
      if (sufficient.stream()
          .noneMatch(
              privilege ->
                  editor
                      .getPolicy()
                      .hasPrivilege(editor.getPrincipal(), relation.name(), privilege))) {
        throw new Requirement(relation, sufficient.getFirst(), Set.of(), null).createDenial();
      }
      if (lock.excludesWriters()) {
        editor.invalidatePlans(relation);
      }
    }
    return editor.createDefinition("LOCK TABLE");
  }

  private String changeTablePrivileges(AccessStatement.ChangeTablePrivileges change) {
    List<Long> granteeIds = resolveGrantees(change.grantees());
    boolean changesAudit = granteeIds.contains(RoleDescriptor.AUDIT_TABLES.id());
    if (changesAudit) {
      editor.getPrincipal().checkSuperuser("choose the audited tables");
    }
    List<RelationName> names =
        change.relations().isEmpty()
            ? editor.listRelations().stream()
                .filter(
                    relation -> relation instanceof SequenceDescriptor == change.isOnSequences())
                .map(
                    relation ->
                        new RelationName(
                            Catalog.USER_SCHEMA, relation.name(), AnalysisErrors.NO_POSITION))
                .toList()
            : change.relations();
    for (RelationName name : names) {
      Relation relation = editor.getRelation(name);
      editor.checkOwnership(
          change.isOnSequences() ? SequenceCalls.requireSequence(relation) : relation);
      List<Grant> grants = new ArrayList<>();
      for (long granteeId : granteeIds) {
        change.privileges().forEach(item -> addGrants(relation, item, granteeId, grants));
      }
      if (applyGrants(relation.name(), change.isGrant(), grants)
          && (changesAudit || !change.isGrant())) {
        editor.invalidatePlans(relation);
      }
    }
    return change.isGrant() ? "GRANT" : "REVOKE";
  }

  private String changeSchemaPrivileges(AccessStatement.ChangeSchemaPrivileges change) {
    editor
        .getPrincipal()
        .checkSuperuser("grant or revoke privileges on the schema or the database");
    List<Grant> grants =
        resolveGrantees(change.grantees()).stream()
            .map(id -> new Grant(id, Privilege.CREATE, Grant.ALL_COLUMNS))
            .toList();
    if (change.includesCreate()) {
      applyGrants(AccessList.SCHEMA, change.isGrant(), grants);
    }
    return change.isGrant() ? "GRANT" : "REVOKE";
  }

  private String changeOwner(AccessStatement.ChangeOwner change) {
    Relation relation = editor.getRelation(change.relation());
    if (!change.kindName().equals("table") && !change.kindName().equals(relation.getKindName())) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a %s".formatted(relation.name(), change.kindName()));
    }
    editor.checkOwnership(relation);
    RoleDescriptor owner = editor.getRole(change.owner());
    if (!editor.getPrincipal().hasRole(owner.id())) {
      throw createError(
          SqlState.INSUFFICIENT_PRIVILEGE, "must be member of role \"%s\"".formatted(owner.name()));
    }
    setOwner(relation, owner);
    DependentObjects.listOwnedNames(relation).forEach(name -> setOwner(getRelation(name), owner));
    return "ALTER " + change.kindName().toUpperCase(Locale.ROOT);
  }

  private void setOwner(Relation relation, RoleDescriptor owner) {
    List<Grant> grants =
        editor.getAccessList(relation.name()).grants().stream()
            .filter(grant -> grant.granteeId() != owner.id())
            .toList();
    editor.putAccessList(relation.name(), owner.id(), grants);
    editor.invalidatePlans(relation);
  }

  /** Returns whether the list changed. Revoking on a table also revokes on its columns. */
  private boolean applyGrants(String relationName, boolean isGrant, List<Grant> changedGrants) {
    AccessList list = editor.getAccessList(relationName);
    Set<Grant> changed = new LinkedHashSet<>(changedGrants);
    if (changed.removeIf(grant -> grant.granteeId() == list.ownerId()) && !isGrant) {
      throw DatabaseException.createUnsupported("revoking a privilege from the owner");
    }
    Set<Grant> grants = new LinkedHashSet<>(list.grants());
    boolean hasChanged =
        isGrant
            ? grants.addAll(changed)
            : grants.removeIf(
                grant ->
                    changed.contains(grant)
                        || changed.contains(
                            new Grant(grant.granteeId(), grant.privilege(), Grant.ALL_COLUMNS)));
    if (hasChanged) {
      editor.putAccessList(relationName, list.ownerId(), grants);
    }
    return hasChanged;
  }

  private List<Long> resolveGrantees(List<RoleName> names) {
    return names.stream()
        .map(
            name ->
                "public".equals(name.name()) ? RoleDescriptor.PUBLIC_ID : editor.getRole(name).id())
        .toList();
  }

  private static void addGrants(
      Relation relation, PrivilegeItem item, long granteeId, List<Grant> grants) {
    boolean hasColumns = !item.columns().isEmpty();
    List<Privilege> privileges =
        Privilege.listApplicable(relation).stream()
            .filter(
                privilege ->
                    item.name().equals("all") || privilege.name().equalsIgnoreCase(item.name()))
            .filter(privilege -> !hasColumns || privilege.appliesToColumns())
            .toList();
    if (privileges.isEmpty()) {
      throw createError(
          SqlState.INVALID_GRANT_OPERATION,
          "invalid privilege type %s for %s"
              .formatted(
                  item.name().toUpperCase(Locale.ROOT),
                  hasColumns ? "column" : relation.getKindName()));
    }
    List<Integer> columnIndexes =
        hasColumns
            ? item.columns().stream()
                .map(column -> WritePlanner.resolveColumn(relation, column))
                .toList()
            : List.of(Grant.ALL_COLUMNS);
    for (Privilege privilege : privileges) {
      columnIndexes.forEach(index -> grants.add(new Grant(granteeId, privilege, index)));
    }
  }
}
