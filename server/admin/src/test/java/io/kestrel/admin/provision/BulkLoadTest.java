package io.kestrel.admin.provision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.BulkResult;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscriber;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BulkLoadTest {
  /** Applies writes in a random order on another thread, and is often busy. */
  private static final class Nodes {
    final Map<Long, Long> numbers = new HashMap<>();
    final List<Runnable> pending = new ArrayList<>();
    final Random random = new Random(7);
    int mostPending;

    void write(Subscriber subscriber, Consumer<Answer> done) {
      pending.add(
          () -> done.accept(random.nextInt(50) == 0 ? Refusal.BUSY.answer() : apply(subscriber)));
      mostPending = Math.max(mostPending, pending.size());
    }

    Answer apply(Subscriber subscriber) {
      if (numbers.containsValue(subscriber.msisdn())
          && !Objects.equals(numbers.get(subscriber.imsi()), subscriber.msisdn())) {
        return new Answer.Claim(1, 1);
      }
      return new Answer.Stored(1, numbers.put(subscriber.imsi(), subscriber.msisdn()) == null);
    }

    void answerAll() {
      Collections.shuffle(pending, random);
      pending.forEach(Runnable::run);
      pending.clear();
    }

    void add(BulkLoad load, long line, Subscriber subscriber) {
      load.add(
          line, subscriber.imsi(), subscriber.claimedKeys(), (done, _) -> write(subscriber, done));
    }

    BulkLoad load(int windowRows) {
      return new BulkLoad(
          batch -> {
            batch.run();
            answerAll();
          },
          new Lead(windowRows, null, 0),
          Duration.ofSeconds(1),
          Duration.ofSeconds(30),
          () -> false);
    }
  }

  private static Subscriber row(long imsi, long msisdn) {
    return new Subscriber(imsi, msisdn, new byte[32], 0, 0, "default", false, List.of());
  }

  @Test
  void rowsForOneImsiKeepTheirOrder() {
    var nodes = new Nodes();
    BulkLoad load = nodes.load(100);
    for (int line = 1; line <= 600; line++) {
      nodes.add(load, line, row(1 + (line - 1) / 3, 1000 + line));
    }
    assertThat(load.finish()).isEqualTo(new BulkResult(200, 400, 0, 0, List.of()));
    nodes.numbers.forEach((imsi, number) -> assertThat(number).isEqualTo(1000 + 3 * imsi));
    assertThat(nodes.mostPending).isBetween(10, 100);
  }

  @Test
  void theFirstRowToNameANumberGetsIt() {
    var nodes = new Nodes();
    BulkLoad load = nodes.load(1000);
    for (int line = 1; line <= 200; line++) {
      nodes.add(load, line, row(line, 1000 + (line + 1) / 2));
    }
    load.reject(201, "unreadable");
    BulkResult result = load.finish();
    assertThat(result.errors())
        .hasSize(101)
        .allMatch(error -> error.line() % 2 == 0 || error.line() == 201);
  }

  @Test
  void aNumberThatAnEarlierRowGivesUpCanBeTaken() {
    var nodes = new Nodes();
    LongStream.rangeClosed(1, 30).forEach(imsi -> nodes.numbers.put(imsi, 1000 + imsi));
    BulkLoad load = nodes.load(1000);
    for (int imsi = 1; imsi <= 30; imsi++) {
      nodes.add(load, imsi, row(imsi, 999 + imsi));
    }
    assertThat(load.finish()).isEqualTo(new BulkResult(0, 30, 0, 0, List.of()));
  }

  @Test
  void aNumberThatALaterRowGivesUpCannot() {
    var nodes = new Nodes();
    LongStream.rangeClosed(1, 30).forEach(imsi -> nodes.numbers.put(imsi, 1000 + imsi));
    BulkLoad load = nodes.load(1000);
    for (int imsi = 1; imsi <= 30; imsi++) {
      nodes.add(load, 2L * imsi, row(100 + imsi, 1000 + imsi));
      long held = 1000L + imsi;
      Subscriber moved = row(imsi, 2000 + imsi);
      load.add(
          2L * imsi + 1,
          moved.imsi(),
          moved.claimedKeys(),
          (done, turn) -> turn.beforeFreeing(held, () -> nodes.write(moved, done)));
    }
    assertThat(load.finish())
        .extracting(BulkResult::created, BulkResult::updated, BulkResult::failed)
        .containsExactly(0L, 30L, 30L);
  }

  /** The cluster answers in rounds, and every call of a round that is too large has expired. */
  @Test
  void goesOnInAClusterThatIsTooSlowForAWholeWindow() throws InterruptedException {
    var calls = new LinkedBlockingQueue<Consumer<Answer>>();
    var load =
        new BulkLoad(
            Runnable::run,
            new Lead(4000, null, 0),
            Duration.ofSeconds(1),
            Duration.ofSeconds(20),
            () -> false);
    for (int line = 1; line <= 4000; line++) {
      load.add(line, line, List.of(), (done, _) -> calls.add(done));
    }
    var result = CompletableFuture.supplyAsync(load::finish, Thread::startVirtualThread);
    while (!result.isDone()) {
      Thread.sleep(200);
      List<Consumer<Answer>> round = new ArrayList<>();
      calls.drainTo(round);
      Answer answer = round.size() > 1000 ? Refusal.BUSY.answer() : new Answer.Stored(1, true);
      round.forEach(done -> done.accept(answer));
    }
    assertThat(result.join().created()).isEqualTo(4000);
  }

  @Test
  void beginsWithFewRows() {
    var calls = new AtomicInteger();
    var load =
        new BulkLoad(
            Runnable::run,
            new Lead(60_000, null, 0),
            Duration.ZERO,
            Duration.ofMillis(50),
            () -> false);
    for (int line = 1; line <= 60_000; line++) {
      load.add(line, line, List.of(), (_, _) -> calls.incrementAndGet());
    }
    assertThatThrownBy(load::finish).hasMessageContaining("at line 1");
    assertThat(calls).hasValueBetween(1, 2048);
  }

  @Test
  void givesUpOnAClusterThatStaysBusy() {
    var load =
        new BulkLoad(
            Runnable::run,
            new Lead(10, null, 0),
            Duration.ofSeconds(1),
            Duration.ofMillis(50),
            () -> false);

    load.add(17, 1, List.of(2L), (done, _) -> done.accept(Refusal.FATE_UNKNOWN.answer()));
    assertThatThrownBy(load::finish).hasMessageContaining("at line 17");
  }

  @Test
  void linesKeepTheirNumbersPastBlankAndOverlongOnes() throws IOException {
    List<String> seen = new ArrayList<>();
    Lines.read(
        new ByteArrayInputStream(
            ("a\n\r\n" + "x".repeat(3 * Lines.MAX_LINE_BYTES + 1) + "\nb").getBytes(UTF_8)),
        () -> {},
        new Lines.Listener() {
          @Override
          public void onLine(long number, byte[] bytes, int offset, int length) {
            seen.add(number + new String(bytes, offset, length, UTF_8));
          }

          @Override
          public void onTooLong(long number) {
            seen.add(number + " too long");
          }
        });
    assertThat(seen).containsExactly("1a", "3 too long", "4b");
  }
}
