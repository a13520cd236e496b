package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.Lab;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WifiLoadTest {
  @TempDir Path dir;

  @AfterEach
  void destroy() throws Exception {
    new Lab(dir).destroy();
  }

  /** The dead site's AAA server goes to another's site, where the two share an IND. */
  @Test
  void twoAaaServersAtOneSiteBreakNoPromise() throws Exception {
    succeed("lab up --subscribers 2000 --shards 1 --partitions 8");
    succeed("lab kill a");
    succeed(
        "load --adversary wifi --air 20 --ulr 10 --srr 5 --mmes 3 --threads 1 --warm-up 2"
            + " --seconds 10 --sweep 10");
  }

  private void succeed(String command) throws Exception {
    Run run = Run.launched(command + " --dir", dir);
    assertThat(run.exitCode()).as(run.output()).isZero();
  }
}
