package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** To play all planted bugs takes hours, so a broken one would long go unnoticed. */
class PlantedBugsTest {
  private static final Path ROOT = Path.of("../..");
  private static final List<Path> TESTS = new ArrayList<>();

  @BeforeAll
  static void findTests() throws IOException {
    for (String group : List.of("core", "server", "verify/simulator")) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(group))) {
        files.filter(file -> file.toString().endsWith("Test.java")).forEach(TESTS::add);
      }
    }
  }

  static List<Path> bugs() throws IOException {
    try (Stream<Path> files = Files.list(ROOT.resolve("verify/simulator/planted-bugs"))) {
      return files.filter(file -> file.toString().endsWith(".patch")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("bugs")
  void itCompilesAndItsTestExists(Path bug, @TempDir Path work) throws Exception {
    List<String> javac = new ArrayList<>(List.of("-proc:none", "-d", work.toString()));
    for (MatchResult file : linesOf(bug, "\\+\\+\\+ b/(\\S+)")) {
      Path copy = work.resolve(file.group(1));
      Files.createDirectories(copy.getParent());
      javac.add(Files.copy(ROOT.resolve(file.group(1)), copy).toString());
    }
    var patch = new ProcessBuilder("patch", "--force", "-p1", "--directory", work.toString());
    assertThat(patch.redirectInput(bug.toFile()).start().waitFor()).as(bug + " applies").isZero();
    var errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, javac.toArray(String[]::new));
    assertThat(exitCode).as(bug + ": " + errors.toString(StandardCharsets.UTF_8)).isZero();

    for (MatchResult test : linesOf(bug, "Test: (\\w+)#(\\w+)(\\*?)")) {
      String method = "void " + test.group(2) + (test.group(3).isEmpty() ? "(" : "");
      assertThat(TESTS)
          .filteredOn(file -> file.endsWith(test.group(1) + ".java"))
          .as(bug + ": " + test.group())
          .anySatisfy(file -> assertThat(file).content().contains(method));
    }
  }

  private static List<MatchResult> linesOf(Path bug, String start) throws IOException {
    return Pattern.compile("(?m)^" + start).matcher(Files.readString(bug)).results().toList();
  }
}
