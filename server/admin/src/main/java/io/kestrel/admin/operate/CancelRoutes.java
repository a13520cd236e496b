package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.provision.Bodies;
import io.kestrel.api.ApiException;
import io.kestrel.api.CancelList;
import io.kestrel.api.Fields;
import io.kestrel.api.LocatedPhones;
import io.kestrel.api.MmeList;
import io.kestrel.api.OwedCancels;
import io.kestrel.api.RenewedDebts;
import io.kestrel.api.WaitingTexts;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Uncancelled;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Cuts a phone off, and keeps the list of MMEs that may serve phones which we lost track of. */
public final class CancelRoutes {
  /** Each partition may name thousands of MMEs, and a trunk is closed above 64 MiB. */
  private static final int LISTS_AT_ONCE = 64;

  private final Cluster cluster;

  public CancelRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void cancel(Context http) {
    var cancel = new Maintenance.Cancel(Fields.imsi(http.pathParam("imsi")));
    Answer answer = cluster.run(new Caller(http).whileWaiting(cluster.call(cancel)));
    http.json(MmeList.of(Refusals.expect(answer, Answer.Mmes.class).hosts()));
  }

  public void renew(Context http) {
    Uncancelled owed = Bodies.parse(http, OwedCancels.class).checked();
    List<Host> mme = List.of(owed.mme());
    cluster
        .askAll(owed.imsis().stream().map(imsi -> new Maintenance.Cancel(imsi, mme)).toList())
        .forEach(answer -> Refusals.expect(answer, Answer.Mmes.class));
    http.json(MmeList.of(mme));
  }

  public void renewDebts(Context http) {
    List<Maintenance.Renew> calls = Bodies.parse(http, RenewedDebts.class).toRequests();
    cluster.require(Level.V8, "Restoring these requests");
    cluster.askAll(calls).forEach(answer -> Refusals.expect(answer, Answer.Done.class));
    http.json(Map.of());
  }

  public void locate(Context http) {
    LocatedPhones phones = Bodies.parse(http, LocatedPhones.class);
    ServingNode mme = phones.toNode();
    int homePlmn = phones.toHomePlmn();
    List<Maintenance.Locate> calls = new ArrayList<>();
    phones.toImsis().stream()
        .collect(Collectors.groupingBy(cluster.topology()::partitionOf))
        .forEach((partition, imsis) ->
            calls.add(new Maintenance.Locate(partition, mme, imsis, homePlmn)));
    cluster.require(Level.V7, "Restoring registrations");
    cluster.askAll(calls).forEach(answer -> Refusals.expect(answer, Answer.Done.class));
    http.json(MmeList.of(List.of(mme.host())));
  }

  /** No centre is kept for a subscriber that can get no text. */
  public void awaitTexts(Context http) {
    if (cluster.askAll(Bodies.parse(http, WaitingTexts.class).toRequests()).stream()
        .anyMatch(Refusals::isTransient)) {
      throw Refusals.explain(Refusal.BUSY.answer());
    }
    http.json(Map.of());
  }

  public void suspect(Context http) {
    List<Host> mmes = Bodies.parse(http, MmeList.class).toHosts();
    AuditLog.announce(http, MmeList.of(mmes));
    suspect(mmes, List.of(), List.of());
    http.json(MmeList.of(mmes));
  }

  public void endSuspicion(Context http) {
    expectChanged(cluster.changeEveryPartition(new Caller(http), Maintenance.EndSuspicion::new));
    http.json(MmeList.of(List.of()));
  }

  /** With no range, it is for every subscriber. */
  void suspect(List<Host> mmes, List<ImsiRange> ranges, List<ImsiRange> routed) {
    expectChanged(
        cluster.askEveryPartition(
            partition -> new Maintenance.Suspect(partition, mmes, ranges, routed)));
  }

  /** Each partition reads all its rows for this, so they take turns. */
  void release(List<ImsiRange> named, List<ImsiRange> routed) {
    if (routed.isEmpty()) {
      return;
    }
    for (int partition = 0; partition < cluster.topology().partitions(); partition++) {
      var release = new Maintenance.Release(partition, named, routed);
      if (!cluster.askAll(List.of(release)).getFirst().equals(Answer.DONE)) {
        throw new ApiException(
            ApiException.UNAVAILABLE,
            "some registrations of the routed range may still be stored: send it again");
      }
    }
  }

  CancelList list(List<ImsiRange> named, List<ImsiRange> routed) {
    cluster.require(Level.V7, "Listing and dropping a range's cancels");
    List<Answer.Cancels> parts =
        askInTurns(partition -> new Maintenance.GetCancels(partition, named), Answer.Cancels.class)
            .toList();
    return new CancelList(
        byMme(parts, imsi -> !ImsiRange.anyHas(routed, imsi)),
        byMme(parts, imsi -> ImsiRange.anyHas(routed, imsi)),
        parts.stream().mapToLong(Answer.Cancels::unlisted).sum());
  }

  private static List<OwedCancels> byMme(List<Answer.Cancels> parts, Predicate<Long> wanted) {
    Map<Host, List<Long>> imsis = new TreeMap<>(Comparator.comparing(Host::name));
    for (Uncancelled some : parts.stream().flatMap(part -> part.owed().stream()).toList()) {
      some.imsis().stream()
          .filter(wanted)
          .forEach(imsi -> imsis.computeIfAbsent(some.mme(), _ -> new ArrayList<>()).add(imsi));
    }
    return imsis.entrySet().stream()
        .map(at -> OwedCancels.of(at.getKey(), at.getValue().stream().sorted().toList()))
        .toList();
  }

  /** The names of the old HSS that any agent has seen, with these. */
  List<Host> shareHsses(List<Host> seen) {
    Answer answer = cluster.askAll(List.of(new Maintenance.ShareHsses(seen))).getFirst();
    return Refusals.expect(answer, Answer.Mmes.class).hosts();
  }

  /** Every MME that serves a subscriber, or may. */
  List<Host> knownMmes() {
    Map<Long, Host> mmes = new TreeMap<>();
    askInTurns(Maintenance.GetMmes::new, Answer.Mmes.class)
        .flatMap(answer -> answer.hosts().stream())
        .forEach(mme -> mmes.put(mme.key(), mme));
    return List.copyOf(mmes.values());
  }

  private <T extends Answer> Stream<T> askInTurns(IntFunction<Request> request, Class<T> kind) {
    return IntStream.range(0, cluster.topology().partitions())
        .mapToObj(request)
        .gather(Gatherers.windowFixed(LISTS_AT_ONCE))
        .flatMap(batch -> cluster.askAll(batch).stream())
        .map(answer -> Refusals.expect(answer, kind));
  }

  private static void expectChanged(List<Answer> answers) {
    if (answers.stream().anyMatch(Refusal.CONFLICT::matches)) {
      throw ApiException.invalid("that would be more MMEs than a cluster can hold");
    }
    if (!answers.stream().allMatch(Answer.DONE::equals)) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "the list of MMEs may have changed in only some partitions: send it again");
    }
  }
}
