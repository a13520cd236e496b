package io.kestrel.admin.operate;

import io.kestrel.admin.cluster.AgentThread;
import io.kestrel.agent.Reset;
import io.kestrel.agent.messages.NoticeResults;
import io.kestrel.agent.migration.Migration;
import io.kestrel.api.ResetResult;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One agent's Reset: first to the MMEs that it has seen, then through its relays to the others. */
final class ResetRound {
  private final List<AgentThread> threads;
  private final List<String> prefixes;
  private final Duration gap;

  /** By host key, the outcome that says most. */
  private final Map<Long, Reset.Outcome> outcomes = new LinkedHashMap<>();

  private List<Host> known = List.of();
  private List<Host> formerHsses = List.of();
  private boolean justSent;

  ResetRound(List<AgentThread> threads, List<String> prefixes, Duration gap) {
    this.threads = threads;
    this.prefixes = prefixes;
    this.gap = gap;
  }

  /** A relay that has reconnected shows none of its MMEs, so the cluster's list is needed. */
  ResetResult run(List<Host> registered, UnaryOperator<List<Host>> shareHsses)
      throws InterruptedException {
    List<Migration.Seen> seen = prefixes.isEmpty() ? List.of() : askForMigration();
    if (!seen.isEmpty()) {
      List<Host> answered = distinct(seen.stream().flatMap(each -> each.answered().stream()));
      formerHsses =
          distinct(
              Stream.concat(
                  shareHsses.apply(answered).stream(),
                  seen.stream().flatMap(each -> each.configured().stream())));
    }
    known =
        distinct(
            Stream.concat(
                registered.stream(), seen.stream().flatMap(each -> each.mmes().stream())));
    send(List.of());
    List<Host> unseen = tried().stream().filter(mme -> !hasAnswered(mme)).toList();
    if (!unseen.isEmpty()) {
      send(unseen);
    }
    var result =
        new ResetResult(new ArrayList<>(), new ArrayList<>(), new TreeMap<>(), new ArrayList<>());
    for (Reset.Outcome outcome : outcomes.values()) {
      String name = outcome.mme().name();
      if (outcome.isConfirmed()) {
        result.confirmed().add(name);
      } else {
        result.failed().add(name);
        result.reasons().put(name, outcome.result().map(ResetRound::explain).orElse("no answer"));
      }
    }
    known.stream()
        .filter(mme -> !outcomes.containsKey(mme.key()))
        .forEach(mme -> result.unreached().add(mme.name()));
    return result;
  }

  /** The registered MMEs, and those that this agent has on its connections now. */
  List<Host> expected(List<Host> registered) {
    Stream<Host> connected =
        threads.stream()
            .flatMap(thread ->
                CompletableFuture.supplyAsync(thread.agent()::connectedMmes, thread.executor())
                    .join()
                    .stream());
    return distinct(Stream.concat(registered.stream(), connected));
  }

  /** Every MME that may have phones of this Reset, whether it was reached or not. */
  List<Host> tried() {
    return distinct(
        Stream.concat(
            known.stream(),
            outcomes.values().stream()
                .filter(outcome -> !outcome.mayBeProxy())
                .map(Reset.Outcome::mme)));
  }

  private List<Migration.Seen> askForMigration() {
    return threads.stream()
        .map(thread ->
            CompletableFuture.supplyAsync(thread.agent()::migration, thread.executor()).join())
        .toList();
  }

  private static List<Host> distinct(Stream<Host> hosts) {
    return List.copyOf(
        hosts
            .collect(
                Collectors.toMap(Host::key, host -> host, (first, _) -> first, LinkedHashMap::new))
            .values());
  }

  /** One thread after another, so that the pace holds for the whole agent. */
  private void send(List<Host> throughRelays) throws InterruptedException {
    for (AgentThread thread : threads) {
      Thread.sleep(justSent ? gap : Duration.ZERO);
      var order = new Reset.Order(prefixes, gap, throughRelays, confirmedKeys(), formerHsses);
      var done = new CompletableFuture<List<Reset.Outcome>>();
      thread.executor().execute(() -> thread.agent().reset(order, done::complete));
      List<Reset.Outcome> round = done.join();
      for (Reset.Outcome next : round) {
        if (next.isConfirmed() || !hasAnswered(next.mme())) {
          outcomes.put(next.mme().key(), next);
        }
      }
      justSent = !round.isEmpty();
    }
  }

  private Set<Long> confirmedKeys() {
    return outcomes.values().stream()
        .filter(Reset.Outcome::isConfirmed)
        .map(outcome -> outcome.mme().key())
        .collect(Collectors.toSet());
  }

  private boolean hasAnswered(Host mme) {
    Reset.Outcome outcome = outcomes.get(mme.key());
    return outcome != null
        && outcome.result().filter(result -> !NoticeResults.isUndelivered(result)).isPresent();
  }

  private static String explain(Result result) {
    if (result.equals(Result.COMMAND_UNSUPPORTED)) {
      return result + ", it does not support Reset";
    }
    if (result.equals(Result.NONE)) {
      return "its answer had no result";
    }
    return NoticeResults.isUndelivered(result)
        ? result + ", a relay has no way to it"
        : result.toString();
  }
}
