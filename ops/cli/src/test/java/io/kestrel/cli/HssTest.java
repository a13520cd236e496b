package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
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

  @Test
  void timesTakeUnits() {
    assertThat(Durations.parse("30ms")).isEqualTo(Duration.ofMillis(30));
    assertThat(Durations.parse("1.5M")).isEqualTo(Duration.ofSeconds(90));
    assertThat(Durations.parse("0")).isZero();
  }

  private static void assertHelp(CommandLine command) {
    assertThat(command.getUsageMessage()).as(command.getCommandName()).contains("--help");
    command.getSubcommands().values().forEach(HssTest::assertHelp);
  }
}
