package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.IMSI;
import static io.kestrel.state.ims.OneUser.NUMBER;
import static io.kestrel.state.ims.OneUser.subscriber;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.entry.Command;
import io.kestrel.state.notice.Owed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Plays the events of {@link NodeTableTest} in random orders, with all kinds at once. It knows only
 * what each node was answered and told.
 */
class NodeBeliefsTest {
  private static final int SEEDS = 400;
  private static final int STEPS = 40;
  private static final List<Character> NAMES = List.of('a', 'b', 'c');
  private static final List<Played> TOLD = List.of(Played.MME, Played.AAA_SERVER, Played.AMF);
  private static final List<ImsiRange> RANGE =
      List.of(ImsiRange.of("001010000000001", "001010000000001"));

  private record Node(Played kind, char name) {}

  @Test
  void noNodeKeepsAPhoneWhoseServiceHasEndedAndNoNewSimIsLockedOut() {
    IntStream.range(0, SEEDS).forEach(seed -> new Run(seed).play());
  }

  private static final class Run {
    private final SplittableRandom random;
    private final List<String> story = new ArrayList<>();

    /** The keys of the SIM that each node serves. */
    private final Map<Node, Integer> sims = new HashMap<>();

    /** Those whose registration the cluster has lost. None can be told that the phone has moved. */
    private final Set<Node> lost = new HashSet<>();

    private OneUser user = new OneUser();
    private Subscriber backup;
    private int keys;
    private boolean barred;
    private boolean lteOnly;

    Run(int seed) {
      random = new SplittableRandom(seed);
      story.add("seed " + seed);
      backup = saved();
    }

    void play() {
      for (int step = 0; step < STEPS; step++) {
        step();
        user.reload();
      }
      check();
      barred = false;
      setLteOnly(false);
      put();
      for (Played kind : Played.values()) {
        settle();
        assertThat(register(new Node(kind, 'a'))).as("%s after %s", kind, story).isTrue();
      }
      keys++;
      put();
      check();
    }

    private void step() {
      switch (random.nextInt(16)) {
        case 0, 1, 2, 3, 4 -> register(anyOf(List.of(Played.values())));
        case 5, 6 -> deliver(0.5);
        case 7 -> {
          barred = !barred;
          put();
        }
        case 8 -> {
          keys++;
          put();
        }
        case 9 -> {
          story.add("deletion");
          user.succeed(new Provision.Delete(IMSI, user.state().subscribers.versionOf(IMSI)));
          keys++;
          put();
        }
        case 10 -> setLteOnly(!lteOnly);
        case 11 -> backup = saved();
        case 12 -> restore();
        case 13 -> rollBack();
        case 14 -> show(anyOf(TOLD));
        default -> check();
      }
    }

    /** The operator repeats the later changes, which the nodes had heard of. */
    private void restore() {
      check();
      boolean isFile = random.nextBoolean();
      ImsData data = backup.imsData();
      story.add("restore " + (isFile ? "file " : "folder ") + (data == null ? "" : data.nodes()));
      user = new OneUser();
      setLteOnly(lteOnly);
      put();
      Subscriber row = subscriber(IMSI, NUMBER, keys, barred);
      user.put(data == null ? row : row.withImsData(isFile ? data.withDoubtedNodes() : data));
      reset(List.of());
    }

    /** The other HSS has the same record, and registers the phone unseen. */
    private void rollBack() {
      check();
      user.succeed(new Maintenance.Release(0, RANGE, RANGE));
      Node node = anyOf(TOLD);
      story.add("rollback, with " + node);
      if (!barred && (!lteOnly || node.kind == Played.MME)) {
        sims.put(node, keys);
      }
      reset(RANGE);
    }

    /** Once every node has shown itself and answered. An MME is told of a bar, and enforces it. */
    private void check() {
      TOLD.forEach(kind -> NAMES.forEach(name -> show(new Node(kind, name))));
      settle();
      sims.forEach((node, sim) -> {
        boolean isForbidden = node.kind != Played.MME && (barred || lteOnly);
        assertThat(sim == keys && !isForbidden).as("%s after %s", node, story).isTrue();
      });
    }

    private boolean register(Node node) {
      boolean taken = true;
      for (Request.Change request : node.kind.registration(user, IMSI, node.name)) {
        Answer answer = user.call(request);
        taken &=
            answer instanceof Answer.Ims ims
                ? !ims.outcome().isFailure()
                : !(answer instanceof Answer.Refused);
      }
      story.add(node + (taken ? " registers" : " is refused"));
      if (taken && TOLD.contains(node.kind)) {
        sims.keySet().removeIf(other -> other.kind == node.kind && lost.remove(other));
        sims.put(node, keys);
      }
      return taken;
    }

    /** It registers another subscriber. */
    private void show(Node node) {
      long imsi = IMSI + 1 + node.kind.ordinal();
      user.put(
          new Subscriber(
              imsi,
              Digits.NONE,
              new byte[Subscriber.KEYS_BYTES],
              0,
              0,
              "default",
              false,
              List.of()));
      node.kind.registration(user, imsi, node.name).forEach(user::call);
      user.state().notices.of(imsi).forEach(owed -> user.state().notices.remove(imsi, owed.id()));
      user.waitLong();
    }

    private void deliver(double share) {
      Map<Long, CopyOutcome> outcomes = new HashMap<>();
      user.answer(owed ->
          outcomes.computeIfAbsent(
              owed.id(), _ -> random.nextDouble() < share ? accept(owed) : CopyOutcome.REFUSED));
      user.waitLong();
    }

    private CopyOutcome accept(Owed owed) {
      if (owed.kind().isRtr()
          || owed.kind() == Owed.Kind.CANCEL
          || owed.kind() == Owed.Kind.WITHDRAWAL) {
        story.add(owed.kind() + " at " + Played.nameOf(owed.target()));
        sims.keySet()
            .removeIf(node ->
                node.kind.application == owed.kind().application
                    && node.name == Played.nameOf(owed.target()));
      }
      return CopyOutcome.ACCEPTED;
    }

    private void settle() {
      while (user.state().isSweeping()) {
        user.apply(new Command.Sweep());
      }
      for (int round = 0; round < 3; round++) {
        deliver(1);
      }
      assertThat(user.owed()).as("%s", story).isEmpty();
    }

    private void setLteOnly(boolean value) {
      story.add("LTE only: " + value);
      lteOnly = value;
      String denied = value ? "true" : "";
      user.putService(
          "aaa://first",
          Attributes.NONE.with(Attribute.DENY_5G, denied).with(Attribute.DENY_WIFI, denied));
      while (user.state().isSweeping()) {
        user.apply(new Command.Sweep());
      }
    }

    private void put() {
      story.add("keys " + keys + (barred ? ", barred" : ""));
      user.put(subscriber(IMSI, NUMBER, keys, barred));
    }

    private void reset(List<ImsiRange> ranges) {
      lost.clear();
      lost.addAll(sims.keySet());
      user.succeed(
          new Maintenance.Suspect(0, NAMES.stream().map(Played.MME::host).toList(), ranges));
    }

    private Subscriber saved() {
      var scan = new Provision.Scan(0, 0, 1, true, true);
      return user.state().eps.records.scan(scan, _ -> 0).subscribers().getFirst().subscriber();
    }

    private Node anyOf(List<Played> kinds) {
      return new Node(
          kinds.get(random.nextInt(kinds.size())), NAMES.get(random.nextInt(NAMES.size())));
    }
  }
}
