package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.Swap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node of the last site has missed chains of SIM swaps. */
class TornCopyTest {
  private static final String KEY = "11".repeat(16);
  private static final int CHAINS = 60;
  private static final int SIMS = 3;

  @Test
  void aLocalCopyThatIsNotWholeSaysSoAndFails(@TempDir Path work) throws Exception {
    try (var lab = OperatedLab.ofTwoNodesASite(work.resolve("lab"), 1);
        AdminClient api = lab.api()) {
      api.bulk(IntStream.range(0, CHAINS * SIMS).mapToObj(TornCopyTest::card).iterator());
      lab.ok("lab kill a-node2");
      eachChain(chain -> passOn(api, chain));
      lab.ok("lab kill b");
      lab.ok("lab kill c");
      lab.ok("lab start a-node2");

      Run[] backup = new Run[1];
      OperatedLab.await(
          "the site can be read",
          () -> {
            backup[0] = lab.run("backup --local --age 1h", work.resolve("a.backup"));
            return backup[0].output().contains("Wrote");
          });
      assertThat(backup[0].output()).contains("may lack an earlier SIM swap");
      assertThat(backup[0].exitCode()).isEqualTo(1);
      Run export = lab.run("export --local", work.resolve("a.csv"));
      assertThat(export.output()).contains("may lack an earlier SIM swap");
      assertThat(export.exitCode()).isEqualTo(1);
      assertThatEachNumberIsOnceIn(work.resolve("a.csv"));
    }
  }

  @Test
  void aSwapIsMendedHoweverManyHaveFollowedIt(@TempDir Path work) throws Exception {
    try (var lab = OperatedLab.ofTwoNodesASite(work.resolve("lab"), 1);
        AdminClient api = lab.api()) {
      api.bulk(IntStream.range(0, CHAINS * SIMS).mapToObj(TornCopyTest::card).iterator());
      eachChain(chain -> giveALargeDocument(api, chain));
      lab.ok("lab kill a-node2");
      eachChain(chain -> swapAlong(api, chain));
      lab.ok("lab kill b");
      lab.ok("lab kill c");
      lab.ok("lab start a-node2");

      Path backup = work.resolve("a.backup");
      OperatedLab.await(
          "the site can be read",
          () -> {
            String output = lab.run("backup --local --age 1h", backup).output();
            assertThat(output).doesNotContain("no longer remembered");
            return output.contains("Wrote");
          });
      Path key = lab.dir.resolve("deployment/authority/backup.key");
      Run.hss("export --clear-keys --key", key, "--backup", backup, work.resolve("a.csv"));
      assertThatEachNumberIsOnceIn(work.resolve("a.csv"));
      Run ims = Run.hss("export --ims-data --key", key, "--backup", backup, work.resolve("ims"));
      assertThat(ims.output()).contains("of " + CHAINS + " subscribers");
    }
  }

  @Test
  void anExportLeavesTheNumberOnTheOldSimIfTheSiteNeverHadTheNewOne(@TempDir Path work)
      throws Exception {
    try (var lab = OperatedLab.ofTwoNodesASite(work.resolve("lab"), 1);
        AdminClient api = lab.api()) {
      api.bulk(IntStream.range(0, CHAINS).mapToObj(chain -> card(chain * SIMS)).iterator());
      lab.ok("lab kill a-node2");
      eachChain(chain -> {
        int sim = chain * SIMS;
        while (!succeeds(() -> api.put(imsi(sim + 1), card(sim + 1)))) {}
        return swapOnce(api, sim);
      });
      lab.ok("lab kill b");
      lab.ok("lab kill c");
      lab.ok("lab start a-node2");

      Path export = work.resolve("a.csv");
      OperatedLab.await(
          "the site can be read",
          () -> lab.run("export --local", export).output().contains("may lack its half"));
      assertThatEachNumberIsOnceIn(export);
    }
  }

  private static void assertThatEachNumberIsOnceIn(Path export) throws IOException {
    assertThat(Files.readAllLines(export))
        .map(line -> line.split(","))
        .filteredOn(cells -> cells.length > 1 && cells[1].startsWith("447711"))
        .map(cells -> cells[1])
        .as("the numbers in the export")
        .doesNotHaveDuplicates()
        .hasSize(CHAINS);
  }

  private static void eachChain(Function<Integer, Integer> action) {
    IntStream.range(0, CHAINS)
        .boxed()
        .gather(Gatherers.mapConcurrent(CHAINS, action))
        .forEach(_ -> {});
  }

  /** Three swaps with one fill a partition's recent steps. */
  private static int giveALargeDocument(AdminClient api, int chain) {
    byte[] noise = new byte[24_000];
    new SplittableRandom(chain).nextBytes(noise);
    String content = "<ServiceData>" + Base64.getEncoder().encodeToString(noise) + "</ServiceData>";
    var document =
        Map.of("serviceIndication", "large", "sequenceNumber", 0, "serviceData", content);
    var body = Map.of("ims", Map.of("repositoryData", List.of(document)));
    String path = AdminClient.subscriberPath(imsi(chain * SIMS));
    while (!succeeds(() -> api.call("PATCH", path, body, JsonNode.class))) {}
    return chain;
  }

  private static int passOn(AdminClient api, int chain) {
    // A SIM that has missed so many versions may have missed a swap.
    for (int write = 0; write < 3; ) {
      String path = AdminClient.subscriberPath(imsi(chain * SIMS));
      write += succeeds(() -> api.call("PATCH", path, Map.of(), JsonNode.class)) ? 1 : 0;
    }
    return swapAlong(api, chain);
  }

  private static int swapAlong(AdminClient api, int chain) {
    for (int sim = chain * SIMS; sim + 1 < (chain + 1) * SIMS; sim++) {
      swapOnce(api, sim);
    }
    return chain;
  }

  private static int swapOnce(AdminClient api, int sim) {
    String path = AdminClient.subscriberPath(imsi(sim)) + ":swap";
    while (!succeeds(() -> api.call("POST", path, new Swap(imsi(sim + 1)), JsonNode.class))) {}
    return sim;
  }

  private static boolean succeeds(Runnable call) {
    try {
      call.run();
      return true;
    } catch (ApiException e) {
      assertThat(e.status()).as(e.reason()).isEqualTo(ApiException.UNAVAILABLE);
      return false;
    }
  }

  private static SubscriberWrite card(int sim) {
    String number = sim % SIMS == 0 ? "447711%06d".formatted(sim) : "";
    return SubscriberWrite.of(imsi(sim), number, KEY, KEY, "8000", 0);
  }

  private static String imsi(int sim) {
    return "00103%010d".formatted(sim);
  }
}
