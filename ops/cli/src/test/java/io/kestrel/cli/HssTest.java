package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class HssTest {
  @Test
  void everyCommandHasHelp() {
    assertHelp(Hss.commandLine());
  }

  @Test
  void onlyTheCommandThatIsNamedIsRead() {
    assertThat(Hss.commandLine("lab", "up").getSubcommands()).containsOnlyKeys("lab");
    assertHelp(Hss.commandLine("lab", "up"));
    for (String other : new String[] {"help", "--help", "lap"}) {
      assertThat(Hss.commandLine(other).getSubcommands()).containsKeys("lab", "status");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--version", "help", "status --help"})
  void aCommandWhoseOutputIsLostFails(String words) throws IOException {
    String[] args = words.split(" ", -1);
    PrintStream out = System.out;
    OutputStream closed = OutputStream.nullOutputStream();
    try {
      System.setOut(new PrintStream(closed, false, UTF_8));
      assertThat(Hss.commandLine(args).execute(args)).isZero();
      closed.close();
      assertThat(Hss.commandLine(args).execute(args)).isOne();
    } finally {
      System.setOut(out);
    }
  }

  @Test
  void timesTakeUnits() {
    assertThat(Durations.parse("30ms")).isEqualTo(Duration.ofMillis(30));
    assertThat(Durations.parse("1.5M")).isEqualTo(Duration.ofSeconds(90));
    assertThat(Durations.parse("0")).isZero();
  }

  private static void assertHelp(CommandLine command) {
    assertThat(command.getUsageMessage()).as(command.getCommandName()).contains("--help");
    // The help sorts the options, so none can refer to the one before it.
    assertThat(command.getCommandSpec().options())
        .flatMap(option -> List.of(option.description()))
        .as(command.getCommandName())
        .noneMatch(text -> text.startsWith("The same"));
    command.getSubcommands().values().forEach(HssTest::assertHelp);
  }
}
