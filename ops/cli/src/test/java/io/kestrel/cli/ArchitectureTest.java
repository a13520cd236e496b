package io.kestrel.cli;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchCondition;
import com.tngtech.archunit.lang.conditions.ArchConditions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the layout that lets the simulator run the production logic. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.kestrel");

  private static final String[] CORES =
      packages(
          "codec",
          "aka",
          "diameter",
          "protocol",
          "raft",
          "state",
          "node",
          "client",
          "agent",
          "udm",
          "check");

  private static final Pattern OUTSIDE_WORLD =
      Pattern.compile(
          String.join(
              "|",
              // Files, sockets and the console.
              "java\\.(nio\\.file|nio\\.channels|net\\.http)\\..*",
              "java\\.io\\.(File|RandomAccessFile).*",
              "java\\.net\\.(\\w*Socket|URL)\\..*",
              "java\\.net\\.InetAddress\\.get(ByName|AllByName|LocalHost|HostName)\\(.*",
              "java\\.lang\\.System\\.(in|out|err|getenv.*|getProperty.*)",
              "(io\\.netty|org\\.slf4j)\\..*",
              // Threads.
              "java\\.lang\\.(Thread|Process)\\w*\\..*",
              "java\\.util\\.(Timer|concurrent\\.(Executors|\\w*Pool\\w*|locks))\\..*",
              ".*\\.(parallel|parallelStream|runAsync|supplyAsync)\\(.*",
              // Clocks.
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(\\)",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              // Randomness that no seed fixes.
              "java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)",
              ".*\\.(SecureRandom|ThreadLocalRandom)\\..*",
              "java\\..*\\.(random|randomUUID|identityHashCode)\\(.*"));

  private static final ArchCondition<JavaClass> TOUCH_THE_WORLD =
      ArchConditions.accessTargetWhere(
          describe(
              "I/O, a thread, a clock or global randomness",
              (JavaAccess<?> access) ->
                  OUTSIDE_WORLD.matcher(access.getTarget().getFullName()).matches()));

  @Test
  void modulesDependOneWay() {
    slices().matching("io.kestrel.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void packagesDependOneWay() {
    slices().matching("io.kestrel.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void coresKnowNothingOfWhatRunsThem() {
    noClasses()
        .that(resideInAnyPackage(CORES))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            packages("transport", "sbi", "store.file", "config", "admin", "process", "load", "lab"))
        .check(PRODUCT);
  }

  @Test
  void nodesKnowNoDiameterAndServersKnowNoLab() {
    noClasses()
        .that(resideInAnyPackage(packages("node", "state", "raft", "store")))
        .should()
        .dependOnClassesThat(resideInAnyPackage(packages("diameter", "agent")))
        .check(PRODUCT);
    noClasses()
        .that(
            resideInAnyPackage(packages("process", "admin", "transport", "state", "node", "agent")))
        .should()
        .dependOnClassesThat(resideInAnyPackage(packages("check", "load", "lab", "simulator")))
        .check(PRODUCT);
  }

  @Test
  void diameterApplicationsStandApart() {
    slices().matching("io.kestrel.agent.app.(*)..").should().notDependOnEachOther().check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackage("io.kestrel.agent.app.*..")
        .and()
        .doNotHaveFullyQualifiedName("io.kestrel.agent.Registry")
        .should()
        .dependOnClassesThat(resideInAnyPackage("io.kestrel.agent.app.*.."))
        .check(PRODUCT);
  }

  @Test
  void thePartsOfTheStateStandApart() {
    String[] machinery =
        packages("state.entry", "state.table", "state.notice", "state.part", "state.tariff");
    // The machine at the top knows every part. Any other package of the module is an application.
    slices()
        .matching("io.kestrel.state.(*)..")
        .should()
        .notDependOnEachOther()
        .ignoreDependency(alwaysTrue(), resideInAnyPackage(machinery))
        .check(PRODUCT);
  }

  @Test
  void theStateTakesNoPartInReplication() {
    noClasses()
        .that(resideInAnyPackage(packages("state")))
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.kestrel\\.raft\\.(?!StateMachine|Overlap).*")
        .check(PRODUCT);
  }

  @Test
  void onlyTheAgentKnowsOfMigration() {
    noClasses()
        .that()
        .haveNameMatching("io\\.kestrel\\.agent\\.(?!migration\\.|Agent$).*")
        .should()
        .dependOnClassesThat(resideInAnyPackage("io.kestrel.agent.migration"))
        .check(PRODUCT);
  }

  @Test
  void coresHaveNoIoThreadsClocksOrGlobalRandomness() {
    noClasses().that(resideInAnyPackage(CORES)).should(TOUCH_THE_WORLD).check(PRODUCT);
  }

  @Test
  void everyPlantedOffenceIsCaught() {
    List<String> found =
        noClasses()
            .should(TOUCH_THE_WORLD)
            .evaluate(new ClassFileImporter().importClasses(Offender.class))
            .getFailureReport()
            .getDetails();
    for (String offence :
        List.of(
            "Files.size", "System.out", "Thread.sleep", "nanoTime", "Instant.now", "Splittable")) {
      assertThat(found).anyMatch(line -> line.contains(offence));
    }
  }

  private static String[] packages(String... modules) {
    return Stream.of(modules).map(module -> "io.kestrel." + module + "..").toArray(String[]::new);
  }

  static final class Offender {
    LongSupplier offend(Path file) throws IOException, InterruptedException {
      System.out.println(Files.size(file) + " " + Instant.now());
      Thread.sleep(new SplittableRandom().nextInt(10));
      return System::nanoTime;
    }
  }
}
