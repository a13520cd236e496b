package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.json.PackageVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import picocli.CommandLine;

/** What the profile "release" puts into the archive's third-party folder. */
@EnabledIfSystemProperty(named = "release.texts", matches = ".+")
class ComponentsTest {
  private final Path folder = Path.of(System.getProperty("release.texts"), "third-party");

  @Test
  void theListHasTheLibrariesThatAreShippedEachWithALicence() throws IOException {
    String list = Files.readString(folder.resolve("COMPONENTS.txt"));
    assertThat(list)
        .contains("info.picocli:picocli:" + CommandLine.VERSION, "org.eclipse.jetty:jetty-server:")
        .doesNotContain("io.kestrel", "junit", "archunit");
    assertThat(List.of(list.split("\n\n", -1)).stream().skip(1))
        .allMatch(component -> component.contains("\n  Licence: "));
  }

  @Test
  void aLibrarysNoticesAreCopiedFromItsJar() {
    Path jackson = folder.resolve("jackson-core-" + PackageVersion.VERSION + "-jar/META-INF");
    assertThat(jackson.resolve("NOTICE")).content().contains("Jackson");
    assertThat(jackson.resolve("LICENSE")).content().contains("Apache License");
  }
}
