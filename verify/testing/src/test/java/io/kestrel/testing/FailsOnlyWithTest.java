package io.kestrel.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailsOnlyWithTest {
  private static final Path ROOT = Path.of("../..");
  private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");
  private static final Pattern MARK = Pattern.compile("(?m)^ *(@\\w+ +)*@[\\w.]*ExpectedToFail\\b");

  /** Without withExceptions, or in the other order, the filter's own refusal would be accepted. */
  private static final Pattern STRICT =
      Pattern.compile(
          "withExceptions = AssertionError\\.class\\)\\s+@FailsOnlyWith\\(\\s*\"(.*)\"\\)\n");

  private static final List<String> ANYBODYS_FAILURES =
      List.of(
          "the lab did not start",
          "\nExpecting value to be true but was false",
          "\nExpecting value to be false but was true",
          "\nExpecting actual not to be empty",
          "\nexpected: SUCCESS\n but was: REFUSED");

  private static final String MARKED = "@ExpectedToFail(withExceptions = AssertionError.class)\n";

  private static void filter(Throwable failure) throws Throwable {
    FailsOnlyWith.Filter.run(
        "the known bug",
        () -> {
          throw failure;
        });
  }

  private static boolean isStrict(String source) {
    long strict =
        STRICT
            .matcher(source)
            .results()
            .map(found -> Pattern.compile(found.group(1).translateEscapes(), Pattern.DOTALL))
            .filter(reason -> ANYBODYS_FAILURES.stream().noneMatch(reason.asPredicate()))
            .count();
    return strict == MARK.matcher(source).results().count();
  }

  @Test
  void theNamedFailureIsExpected() {
    assertThatThrownBy(() -> filter(new IOException("here is the known bug")))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void anotherIsNot() {
    assertThatThrownBy(() -> filter(new AssertionError("the lab did not start")))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void norCanItHideBehindTheNamedOne() {
    var known = new AssertionError("the known bug");
    known.addSuppressed(new AssertionError("an SQN was repeated"));
    assertThatThrownBy(() -> filter(known)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void everyExpectedFailureOfTheProjectNamesItsOwnReason() throws IOException {
    List<Path> sources = new ArrayList<>();
    String pom = Files.readString(ROOT.resolve("pom.xml"));
    for (MatchResult module : MODULE.matcher(pom).results().toList()) {
      try (Stream<Path> files = Files.walk(ROOT.resolve(module.group(1)).resolve("src"))) {
        files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
      }
    }
    assertThat(sources).isNotEmpty();
    for (Path source : sources) {
      assertThat(isStrict(Files.readString(source)))
          .withFailMessage(
              "%s has a loose expected failure; see docs/development/testing.md", source)
          .isTrue();
    }
  }

  @Test
  void thatCheckRefusesEachLooseForm() {
    String reason = "@FailsOnlyWith(\"the held vector\")\n";
    assertThat(isStrict(MARKED + reason)).isTrue();
    assertThat(
            List.of(
                MARKED,
                reason + MARKED,
                "@ExpectedToFail(\"a bug\")\n" + reason,
                MARKED + "@FailsOnlyWith(\".*\")\n",
                MARKED + "@FailsOnlyWith(\"but was false\")\n"))
        .noneMatch(FailsOnlyWithTest::isStrict);
  }
}
