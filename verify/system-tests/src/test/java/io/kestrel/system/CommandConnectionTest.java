package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.backup.BackupKeys;
import io.kestrel.codec.Endpoint;
import io.kestrel.config.Member;
import io.kestrel.config.setup.Authority;
import io.kestrel.config.setup.PrivateFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands that stream, before an admin API with TLS. */
@Timeout(60)
class CommandConnectionTest {
  private static final int CARDS = 2000;

  private Path work;
  private Path cards;
  private PlayedCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    work = folder;
    Path certificate = work.resolve("agent.pem");
    Path key = work.resolve("agent-key.pem");
    Authority.create(work.resolve("ca.pem"), work.resolve("ca-key.pem"));
    new Authority(work.resolve("ca.pem"), work.resolve("ca-key.pem"))
        .issue(
            new Member(Endpoint.Role.AGENT, 0, "a", 1, "127.0.0.1"), "hss.test", certificate, key);
    var tls =
        SslContextBuilder.forServer(certificate.toFile(), key.toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    byte[] backupKey =
        KeyPairGenerator.getInstance(BackupKeys.ALGORITHM)
            .generateKeyPair()
            .getPublic()
            .getEncoded();
    cluster =
        new PlayedCluster(
            work,
            Optional.of(((JdkSslContext) tls).context()),
            Optional.of(
                Files.write(work.resolve("backup.pub"), Base64.getEncoder().encode(backupKey))));
    cards =
        Files.writeString(
            work.resolve("cards.csv"),
            IntStream.range(0, CARDS)
                .mapToObj(i -> "0010172%08d,%s,%s\n".formatted(i, "1".repeat(32), "2".repeat(32)))
                .collect(Collectors.joining("", "imsi,ki,opc\n", "")));
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void anImportGoesOverTls() throws IOException {
    assertThat(run("import --rate 0", cards, PlayedCluster.TOKEN)).contains("2,000 added");
    assertThat(cluster.subscribers).hasSize(CARDS);
  }

  @Test
  void aLoadThatIsRefusedAtOnceSaysWhy() throws IOException {
    assertThat(run("import --rate 0", cards, PlayedCluster.READ_TOKEN)).contains("read-only");
  }

  @Test
  void aLoadSendsNothingToAnAgentWithAnotherName() throws Exception {
    var row = SubscriberWrite.of("001017200000000", "", "1".repeat(32), "2".repeat(32), "8000", 0);
    var trust =
        SslContextBuilder.forClient()
            .trustManager(work.resolve("ca.pem").toFile())
            .sslProvider(SslProvider.JDK)
            .build();
    URI admin = URI.create(cluster.admin().replace("127.0.0.1", "localhost"));
    try (var api =
        new AdminClient(
            admin, PlayedCluster.TOKEN, Optional.of(((JdkSslContext) trust).context()))) {
      assertThatThrownBy(() -> api.bulk(List.of(row).iterator()))
          .hasMessageContaining("matching localhost")
          .hasMessageNotContaining("may or may not");
    }
  }

  @Test
  void aBackupAtASiteThatIsCutOffSaysWhyItFailed() throws IOException {
    cluster.refusedProfileReads.set(Integer.MAX_VALUE);
    Path file = work.resolve("now.backup");
    assertThat(run("backup", file, PlayedCluster.TOKEN)).contains("two sites cannot be reached");
    assertThat(file).doesNotExist();
  }

  private String run(String command, Path file, String token) throws IOException {
    Path tokenFile = work.resolve("token");
    PrivateFiles.write(tokenFile, token);
    return Run.hss(
            command,
            file,
            "--admin",
            cluster.admin(),
            "--ca",
            work.resolve("ca.pem"),
            "--token-file",
            tokenFile)
        .output();
  }
}
