package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileWatchTest {
  @Test
  void aChangeWhileTheFilesAreBeingReadIsReportedOnceItHasSettled(@TempDir Path folder)
      throws IOException {
    String text = "{name: a-node1, cluster: c, dataDir: d, tls: {ca: a, certificate: b, key: k}}";
    Path file = Files.writeString(folder.resolve("a-node1.yaml"), text);
    var watch = new FileWatch(file);
    watch.follow();
    Files.writeString(file, text.replace("key: k", "key: other"));
    watch.follow();
    assertThat(watch.hasSettledOnChange()).isFalse();
    assertThat(watch.hasSettledOnChange()).isTrue();
    assertThat(watch.hasSettledOnChange()).isFalse();
  }
}
