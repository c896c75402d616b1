package io.lepanto.integration;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.lepanto");

  @Test
  void modulesUseOnlyTheModulesBelowThem() {
    LayeredArchitecture architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        List.of(
            "common",
            "storage",
            "rpc",
            "replication",
            "transaction",
            "sql",
            "operator",
            "catalog",
            "keyed",
            "dataflow",
            "session",
            "server",
            "client",
            "workload")) {
      architecture = architecture.layer(module).definedBy("io.lepanto." + module + "..");
    }
    architecture
        .whereLayer("common")
        .mayNotAccessAnyLayer()
        .whereLayer("storage")
        .mayOnlyAccessLayers("common")
        .whereLayer("rpc")
        .mayOnlyAccessLayers("common")
        .whereLayer("sql")
        .mayOnlyAccessLayers("common")
        .whereLayer("replication")
        .mayOnlyAccessLayers("common", "storage", "rpc")
        .whereLayer("transaction")
        .mayOnlyAccessLayers("common", "storage", "rpc", "replication")
        .whereLayer("operator")
        .mayOnlyAccessLayers("common", "sql")
        .whereLayer("catalog")
        .mayOnlyBeAccessedByLayers("keyed", "dataflow", "session", "server")
        .whereLayer("keyed")
        .mayOnlyBeAccessedByLayers("session", "server")
        .whereLayer("dataflow")
        .mayOnlyBeAccessedByLayers("session", "server")
        .whereLayer("session")
        .mayOnlyBeAccessedByLayers("server")
        .whereLayer("server")
        .mayNotBeAccessedByAnyLayer()
        // The oracle must share no code with the engine.
        .whereLayer("workload")
        .mayOnlyAccessLayers("client")
        .check(CLASSES);
  }

  @Test
  void packagesFormNoCycle() {
    // The root package of transaction holds both the interfaces that its subpackages implement and
    // TransactionService, which assembles them.
    slices()
        .matching("io.lepanto.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            resideInAPackage("io.lepanto.transaction"),
            resideInAPackage("io.lepanto.transaction.."))
        .check(CLASSES);
    slices().matching("io.lepanto.sql.(*)..").should().beFreeOfCycles().check(CLASSES);
    slices().matching("io.lepanto.common.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void simulatedModulesUseOnlyTheInjectedEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.lepanto.storage..",
            "io.lepanto.rpc",
            "io.lepanto.replication..",
            "io.lepanto.transaction..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Executors.class, ThreadLocalRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..")
        .check(CLASSES);
  }
}
