package io.kestrel.lab;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.BulkResult;
import io.kestrel.api.CatalogueSpec;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.check.TestSubscribers;
import io.kestrel.config.Member;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Puts the test subscribers in through the bulk path of every agent at once. */
final class SubscriberLoader {
  private static final int BATCH_ROWS = 500_000;
  private static final int ATTEMPTS = 3;
  private static final Duration REPORT_GAP = Duration.ofSeconds(10);
  private static final HexFormat HEX = HexFormat.of();
  private static final String AMF = HEX.toHexDigits((short) TestSubscribers.AMF);

  private final Lab lab;
  private final LabShape shape;
  private final boolean mixed;
  private final Consumer<String> progress;
  private final AtomicInteger loaded = new AtomicInteger();

  SubscriberLoader(Lab lab, boolean mixed, Consumer<String> progress) {
    this.mixed = mixed;
    this.lab = lab;
    this.progress = progress;
    shape = lab.folder().shape();
  }

  void load() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    List<Member> agents = lab.agents();
    List<Member> members = lab.folder().cluster().members();
    switchImsOn(agents.getFirst());
    if (mixed) {
      putCatalogue(agents.getFirst(), TestCatalogue.tariffs());
    }
    var shares = new CompletableFuture<?>[agents.size()];
    for (int i = 0; i < shares.length; i++) {
      Member agent = agents.get(i);
      int from = (int) ((long) shape.subscribers() * i / shares.length);
      int to = (int) ((long) shape.subscribers() * (i + 1) / shares.length);
      shares[i] =
          CompletableFuture.runAsync(
              () -> loadShare(agent, from, to), task -> Thread.ofPlatform().daemon().start(task));
    }
    var all = CompletableFuture.allOf(shares);
    Waiting.Condition finished =
        () -> {
          lab.processes().requireRunning(members);
          return all.isDone();
        };
    while (!Waiting.within(REPORT_GAP, finished)) {
      progress.accept("loaded %,d of %,d subscribers".formatted(loaded.get(), shape.subscribers()));
    }
    all.join();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    progress.accept("loaded %,d subscribers in %.1f s".formatted(shape.subscribers(), seconds));
  }

  private void switchImsOn(Member agent) {
    Profile usual = Profile.DEFAULT;
    List<Item> items =
        List.of(
            ImsService.plain("volte", LabShape.IMS_DOMAIN),
            usual.with(usual.apns(), usual.attributes().with(Attribute.IMS, "volte")));
    putCatalogue(agent, CatalogueSpec.show(List.of(Item.Kind.values()), items));
  }

  private void putCatalogue(Member agent, Object catalogue) {
    try (AdminClient admin = lab.admin(agent)) {
      for (int attempt = 1; ; attempt++) {
        try {
          admin.putCatalogue(catalogue, true);
          return;
        } catch (ApiException refusal) {
          if (refusal.status() != ApiException.UNAVAILABLE || attempt == ATTEMPTS) {
            throw refusal;
          }
        }
      }
    }
  }

  private void loadShare(Member agent, int from, int to) {
    try (AdminClient admin = lab.admin(agent)) {
      for (int first = from; first < to; first += BATCH_ROWS) {
        loadBatch(admin, first, Math.min(to, first + BATCH_ROWS));
      }
    }
  }

  /**
   * A row that is sent again changes nothing, so a handover or a slow start costs only a repeat.
   */
  private void loadBatch(AdminClient admin, int from, int to) {
    var rule = new TestSubscribers(shape.seed());
    for (int attempt = 1; ; attempt++) {
      String problem;
      try {
        BulkResult result =
            admin.bulk(IntStream.range(from, to).mapToObj(i -> row(rule, i)).iterator());
        if (result.failed() == 0) {
          loaded.addAndGet(to - from);
          return;
        }
        problem = result.failed() + " subscribers failed: " + result.errors().getFirst().error();
      } catch (ApiException refusal) {
        if (refusal.status() != ApiException.UNAVAILABLE) {
          throw refusal;
        }
        problem = refusal.getMessage();
      }
      if (attempt == ATTEMPTS) {
        throw new LabException(problem + "; see the lab's logs");
      }
      progress.accept(problem + "; trying again");
    }
  }

  private SubscriberWrite row(TestSubscribers rule, int subscriber) {
    byte[] keys = rule.keys(subscriber);
    SubscriberWrite row =
        SubscriberWrite.of(
            TestSubscribers.imsi(subscriber),
            TestSubscribers.msisdn(subscriber),
            HEX.formatHex(keys, 0, keys.length / 2),
            HEX.formatHex(keys, keys.length / 2, keys.length),
            AMF,
            0);
    return mixed ? TestCatalogue.withTariff(row, subscriber) : row;
  }
}
