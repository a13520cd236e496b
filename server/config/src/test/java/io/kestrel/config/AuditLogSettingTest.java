package io.kestrel.config;

import static io.kestrel.codec.Endpoint.Role.NODE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.setup.Deployment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditLogSettingTest {
  @TempDir Path dir;

  @Test
  void whatIsLeftOutHasItsDefault() throws Exception {
    ProcessConfig process = load("oldFiles: 3");
    assertThat(process.auditFile()).isEqualTo(dir.resolve("data/a-node1/audit.log"));
    assertThat(process.auditLogOrDefault()).isEqualTo(new ProcessConfig.AuditLog(null, 100, 3));
  }

  @ParameterizedTest
  @CsvSource({
    "file: absent/audit.log, a folder that exists",
    "file: ., a folder that exists",
    "file: audit-%d.log, without %",
    "megabytes: 0, from 1 to",
    "oldFiles: 21, from 1 to 20"
  })
  void aMistakeIsNamed(String setting, String message) {
    assertThatThrownBy(() -> load(setting)).hasMessageContainingAll("auditLog.", message);
  }

  private ProcessConfig load(String setting) throws Exception {
    new Deployment(dir.resolve("out"))
        .update(
            Files.copy(Path.of("../../packaging/cluster.yaml"), dir.resolve("cluster.yaml")),
            new Deployment.Layout(dir.resolve("data"), dir.resolve("run"), _ -> Map.of()));
    Path file = dir.resolve("out/hosts/192.0.2.11/a-node1.yaml");
    Files.writeString(file, "auditLog: {" + setting + "}\n", StandardOpenOption.APPEND);
    return Configuration.load(file, NODE).process();
  }
}
