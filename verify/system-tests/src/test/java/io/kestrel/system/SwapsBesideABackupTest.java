package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.Swap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Numbers pass along chains of SIMs while the subscribers are copied. */
@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SwapsBesideABackupTest {
  private static final String KEY = "11".repeat(16);
  private static final String PREFIX = "00103";
  private static final int CHAINS = 30;
  private static final int SIMS = 8;

  /** A partition is read in the order of its rows, so these lie between any two SIMs of a swap. */
  private static final int BYSTANDERS = 150_000;

  private record Row(String number, String status) {}

  @TempDir Path work;

  @Test
  void noBackupOrExportHoldsHalfOfASwap() throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 1);
        AdminClient api = lab.api();
        var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      api.bulk(cards(0));
      api.bulk(
          IntStream.range(0, BYSTANDERS)
              .mapToObj(i -> SubscriberWrite.of("00104%010d".formatted(i), "", KEY, KEY, "8000", 0))
              .iterator());
      api.bulk(cards(1));
      List<Future<?>> swaps = new ArrayList<>();
      for (int i = 0; i < CHAINS; i++) {
        int chain = i;
        swaps.add(callers.submit(() -> passOn(api, chain)));
        Thread.sleep(40);
      }
      int copies = 0;
      for (; !swaps.stream().allMatch(Future::isDone); copies++) {
        lab.ok("backup", work.resolve(copies + ".backup"));
        lab.ok("export", work.resolve(copies + ".csv"));
      }
      for (Future<?> swap : swaps) {
        swap.get();
      }

      assertThat(copies).isPositive();
      List<String> torn = new ArrayList<>();
      for (int copy = 0; copy < copies; copy++) {
        Path ofBackup = work.resolve(copy + ".backup.csv");
        Run.hss(
            "export --clear-keys --key",
            lab.dir.resolve("deployment/authority/backup.key"),
            "--backup",
            work.resolve(copy + ".backup"),
            ofBackup);
        torn.addAll(tornIn(ofBackup));
        torn.addAll(tornIn(work.resolve(copy + ".csv")));
      }
      assertThat(torn).isEmpty();
    }
  }

  /** Every other chain deletes its old SIMs at once, which leaves no sign of their swaps. */
  private static void passOn(AdminClient api, int chain) {
    for (int sim = 0; sim + 1 < SIMS; sim++) {
      String path = AdminClient.subscriberPath(imsi(chain, sim)) + ":swap";
      api.call("POST", path, new Swap(imsi(chain, sim + 1)), JsonNode.class);
      if (chain % 2 == 0) {
        api.delete(imsi(chain, sim));
      }
    }
  }

  /** A number is at one SIM, or at a swapping one and its successor. */
  private static List<String> tornIn(Path csv) throws IOException {
    List<String> lines = Files.readAllLines(csv);
    int status = List.of(lines.getFirst().split(",", -1)).indexOf("status");
    Map<String, Row> rows =
        lines.stream()
            .filter(line -> line.startsWith(PREFIX))
            .map(line -> line.split(",", -1))
            .collect(
                Collectors.toMap(cells -> cells[0], cells -> new Row(cells[1], cells[status])));
    assertThat(lines.size()).isEqualTo(2 + BYSTANDERS + rows.size());
    List<String> torn = new ArrayList<>();
    for (int i = 0; i < CHAINS; i++) {
      int chain = i;
      List<Row> holders =
          IntStream.range(0, SIMS)
              .mapToObj(sim -> rows.get(imsi(chain, sim)))
              .filter(row -> row != null && !row.number.isEmpty())
              .toList();
      if (holders.size() != 1
          && !(holders.size() == 2 && holders.getFirst().status.equals("swapping"))) {
        torn.add(csv.getFileName() + ", chain " + chain + ": " + holders);
      }
    }
    return torn;
  }

  private static Iterator<SubscriberWrite> cards(int parity) {
    List<SubscriberWrite> cards = new ArrayList<>();
    for (int chain = 0; chain < CHAINS; chain++) {
      for (int sim = parity; sim < SIMS; sim += 2) {
        String number = sim == 0 ? "447711%06d".formatted(chain) : "";
        cards.add(SubscriberWrite.of(imsi(chain, sim), number, KEY, KEY, "8000", 0));
      }
    }
    return cards.iterator();
  }

  private static String imsi(int chain, int sim) {
    return PREFIX + "%05d%05d".formatted(chain, sim);
  }
}
