package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ImsDataSpec;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.check.TestSubscribers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What real Cx and Sh traffic has written outlives its cluster. */
@Timeout(value = 8, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ImsBackupTest {
  private static final int SUBSCRIBERS = 200;

  @Test
  void aRestoreAndAnExportHoldAllOfIt(@TempDir Path work) throws Exception {
    Path backup = work.resolve("ims.backup");
    Path key = work.resolve("backup.key");
    Path export = work.resolve("ims.json");
    Map<String, ImsDataSpec> written;
    try (var lab = OperatedLab.ofNodes(work.resolve("first"), SUBSCRIBERS);
        AdminClient api = lab.api()) {
      lab.ok("load --adversary ims --ims-rate 100 --air 0 --ulr 0 --srr 0 --mmes 3 --seconds 8");
      written = imsDataIn(api);
      lab.ok("backup", backup);
      Files.copy(lab.dir.resolve("deployment/authority/backup.key"), key);
    }
    assertThat(written.values())
        .anyMatch(ims ->
            ims.registration() != null
                && !ims.repositoryData().isEmpty()
                && !ims.subscriptions().isEmpty());

    Run exported = Run.hss("export --ims-data --backup", backup, "--key", key, export);
    assertThat(exported.exitCode()).as(exported.output()).isZero();
    assertThat(
            Files.readAllLines(export).stream()
                .map(line -> Json.parse(line.getBytes(UTF_8), SubscriberWrite.class))
                .collect(Collectors.toMap(SubscriberWrite::imsi, SubscriberWrite::ims)))
        .isEqualTo(written);

    try (var lab = OperatedLab.ofNodes(work.resolve("second"), 0);
        AdminClient api = lab.api()) {
      lab.closeForRestore();
      lab.ok("restore --key", key, backup);
      lab.open();
      assertThat(imsDataIn(api)).isEqualTo(written);
    }
  }

  /** The load's VoLTE phones are the last tenth. */
  private static Map<String, ImsDataSpec> imsDataIn(AdminClient api) {
    return IntStream.range(SUBSCRIBERS * 9 / 10, SUBSCRIBERS)
        .mapToObj(i -> api.get(TestSubscribers.imsi(i)))
        .filter(view -> view.state().ims() != null)
        .collect(Collectors.toMap(SubscriberView::imsi, view -> view.state().ims()));
  }
}
