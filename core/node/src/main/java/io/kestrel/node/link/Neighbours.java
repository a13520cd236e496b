package io.kestrel.node.link;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Timings;
import io.kestrel.raft.Envelope;
import io.kestrel.raft.Heading;
import io.kestrel.raft.Hearing;
import io.kestrel.raft.Message;
import io.kestrel.raft.UsualMessages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The links to other shards, and the way to each partition's replica at each site. */
public final class Neighbours {
  private static final ToShard PARTED = new ToShard.Parted();

  public final LatestHosts latestHosts;
  public final Recollection recollection;
  public final Lineage lineage;
  public final Withdrawals withdrawals;

  // By site, the sum of all round trips, and their number.
  public final long[] echoNanos = new long[SITES];
  public final long[] echoes = new long[SITES];

  private final Context context;
  private final UsualMessages incoming = new UsualMessages();
  private final int partitions;
  private final Map<Link, Neighbour> neighbours = new LinkedHashMap<>();
  private final Map<Endpoint, Neighbour> byEndpoint = new HashMap<>();
  private final List<Neighbour> siblings = new ArrayList<>();
  private final Map<Link, Neighbour> parted = new LinkedHashMap<>();

  /** By site, then partition: the shard that has the highest generation. */
  private final @Nullable Neighbour[] hosts;

  private final long[] leastRoundTripNanos = new long[SITES];

  /** The last that {@link #at} has found, since messages come in batches. */
  private @Nullable Neighbour recent;

  /** In listening time. */
  private long calmNanos;

  private Set<Integer> namedNodes = Set.of();
  private Set<Integer> namedHosts = Set.of();
  private List<Set<Integer>> rememberedNodes = Collections.nCopies(SITES, Set.of());

  public Neighbours(Context context, int partitions) {
    this.context = context;
    this.partitions = partitions;
    latestHosts = new LatestHosts(partitions);
    recollection = new Recollection(context, partitions);
    lineage = new Lineage(context.random.nextLong(1, Long.MAX_VALUE));
    withdrawals = new Withdrawals(context);
    hosts = new Neighbour[SITES * partitions];
  }

  public void onOpen(Link link) {
    var neighbour =
        new Neighbour(link, partitions, context.newContact(), lineage.with(link.peer()));
    neighbour.heartbeatNanos = context.nowNanos() - context.timings.heartbeatNanos();
    neighbours.put(link, neighbour);
    byEndpoint.put(link.peer(), neighbour);
    if (link.peer().site() == context.site()) {
      siblings.add(neighbour);
    }
    remind(neighbour);
  }

  public void onClose(Link link) {
    recent = null;
    if (parted.remove(link) != null) {
      return;
    }
    siblings.remove(neighbours.get(link));
    byEndpoint.remove(link.peer(), neighbours.remove(link));
    gatherRosters();
    for (int partition = 0; partition < partitions; partition++) {
      Neighbour host = host(link.peer().site(), partition);
      if (host != null && host.link.equals(link)) {
        chooseHost(link.peer().site(), partition);
      }
    }
  }

  /** From now on the link counts as closed, and carries only {@link ToShard.OfSickness}. */
  public void part(Neighbour neighbour) {
    if (!neighbour.parted) {
      onClose(neighbour.link);
      neighbour.parted = true;
      parted.put(neighbour.link, neighbour);
    }
  }

  public void tendParted() {
    withdrawals.tick();
    parted.keySet().forEach(link -> link.sendBeat(PARTED));
  }

  /** Only a new link ends a parting, since both ends have dropped messages. */
  public void closeParted() {
    List.copyOf(parted.keySet()).forEach(Link::close);
  }

  public void tellSite(ToShard.OfSickness message) {
    Stream.concat(siblings.stream(), parted.values().stream())
        .filter(one -> one.endpoint().site() == context.site())
        .forEach(one -> one.send(message));
  }

  @SuppressWarnings("ReferenceEquality")
  public Neighbour at(Link link) {
    if (recent == null || recent.link != link) {
      Neighbour neighbour = neighbours.get(link);
      recent = neighbour != null ? neighbour : Objects.requireNonNull(parted.get(link));
    }
    return recent;
  }

  /**
   * Takes a replica's message whose heading is that of the last, as nearly all are. Returns false,
   * having read nothing, for any other.
   */
  public boolean readRepeated(Neighbour from, Decoder in, Replicas replicas) {
    if (from.parted || !in.takeIf(LastEnvelopes.SAME_HEADING)) {
      return false;
    }
    count(from, 1 + in.remaining());
    from.contact.onMessage();
    int partition = in.getShort();
    replicas.receive(from, partition, from.received.of(partition), incoming.read(in));
    return true;
  }

  /** Reads a message, and acts on it if it is about the links themselves. */
  public ToShard read(Neighbour from, Decoder in) {
    int site = from.endpoint().site();
    count(from, in.remaining());
    ToShard message = from.received.read(in);
    if (from.parted && !(message instanceof ToShard.OfSickness)) {
      return PARTED;
    }
    from.contact.onMessage();
    switch (message) {
      case ToShard.Heartbeat heartbeat -> {
        from.acquaintance.heartbeats++;
        from.contact.onHeartbeat(heartbeat.hearsYou());
        from.contact.onEcho(heartbeat.echoNanos());
        from.echoes.onEcho(heartbeat.echoNanos(), from.contact.stampNanos(), context.nowNanos());
        long roundTripNanos = from.contact.stampNanos() - heartbeat.echoNanos();
        leastRoundTripNanos[site] = Math.min(leastRoundTripNanos[site], roundTripNanos);
        echoNanos[site] += roundTripNanos;
        echoes[site]++;
        from.stampNanos = heartbeat.stampNanos();
        from.nearSites = heartbeat.nearSites();
        from.flushesQuickly = heartbeat.flushesQuickly();
        from.canWrite = heartbeat.canWrite();
      }
      case ToShard.Age age -> from.acquaintance.age = age;
      case ToShard.Remembered(ToShard.Age age) -> {
        if (lineage.isBehind(from.acquaintance, age)) {
          throw new OldImageException(from.endpoint());
        }
        from.compared = true;
      }
      case ToShard.Seen seen -> recollection.onTold(seen);
      case ToShard.Missed missed -> from.missed = missed;
      case ToShard.Holds holds -> from.onHolds(holds);
      case ToShard.Remembers _ -> from.remembers = true;
      case ToShard.Noted _ -> from.unnotedGrants--;
      case ToShard.Listed _ -> {
        from.listed = true;
        withdrawals.onReturn(from.endpoint());
      }
      case ToShard.Withdrawn withdrawn -> {
        withdrawals.onWithdrawn(from.endpoint(), withdrawn);
        part(from);
      }
      case ToShard.Parted _ -> withdrawals.onHeard(from.endpoint());
      case ToShard.Roster roster -> {
        from.roster = roster;
        gatherRosters();
      }
      case ToShard.Hosting hosting -> {
        from.hosted[hosting.partition()] = hosting;
        latestHosts.onHosting(from, hosting);
        recollection.onHosting(site, hosting);
        chooseHost(site, hosting.partition());
      }
      case ToShard.Dropped dropped -> {
        from.hosted[dropped.partition()] = null;
        chooseHost(site, dropped.partition());
      }
      case ToShard.KeysChecked checked -> from.onKeysChecked(checked.ended());
      case ToShard.Replication _,
          ToShard.CheckKeys _,
          ToShard.KeysChanged _,
          ToShard.KeysEnded _,
          ToShard.Granted _,
          ToShard.Want _,
          ToShard.Handed _,
          ToShard.Condition _,
          ToShard.Ailing _,
          ToShard.Prospect _,
          ToShard.EarlierMove _,
          ToShard.Offer _,
          ToShard.Detour _,
          ToShard.Return _ -> {}
    }
    return message;
  }

  /** Only a shard that may have to take a partition over from us needs one at every pulse. */
  public void sendHeartbeats(boolean flushesQuickly, boolean canWrite, IntPredicate hostedHere) {
    for (int partition = 0; partition < partitions; partition++) {
      for (int step = 1; step < SITES && hostedHere.test(partition); step++) {
        Neighbour host = host(otherSite(step), partition);
        if (host != null) {
          host.partner = true;
        }
      }
    }
    int nearSites = 0;
    for (Neighbour neighbour : neighbours.values()) {
      nearSites |= neighbour.contact.isQuick() ? 1 << neighbour.endpoint().site() : 0;
    }
    for (Neighbour neighbour : neighbours.values()) {
      if (neighbour.partner
          || context.nanosSince(neighbour.heartbeatNanos) >= context.timings.heartbeatNanos()) {
        neighbour.partner = false;
        neighbour.heartbeatNanos =
            Timings.beatOf(context.nowNanos(), 3 * context.timings.pulseNanos());
        remind(neighbour);
        if (neighbour.compared) {
          neighbour.link.sendBeat(lineage.ageFor(neighbour.acquaintance));
        }
        neighbour.link.sendBeat(
            new ToShard.Heartbeat(
                neighbour.contact.isHeard(),
                flushesQuickly,
                canWrite,
                nearSites,
                neighbour.contact.stampNanos(),
                neighbour.stampNanos));
      }
    }
  }

  /** Tells the {@link Recollection} which partitions are in sight. */
  public void look() {
    for (int partition = 0; partition < partitions; partition++) {
      if (anotherSiteRuns(partition)) {
        recollection.onSight(partition, servesAt(context.site(), partition));
      }
    }
  }

  /** Whether a replica has lately changed its state, or a link has begun to fall silent. */
  public boolean haveStirred() {
    for (Neighbour neighbour : neighbours.values()) {
      if (neighbour.contact.isHeard()
          && neighbour.contact.unexplainedNanos() >= context.timings.fadingNanos()) {
        stir();
      }
    }
    return context.listenedNanos() < calmNanos;
  }

  /** By site, the shortest since the last call. No slow node or lost packet lengthens that. */
  public List<Long> takeLeastRoundTrips() {
    List<Long> least = Arrays.stream(leastRoundTripNanos).boxed().toList();
    Arrays.fill(leastRoundTripNanos, ToShard.Condition.UNHEARD);
    return least;
  }

  public void broadcast(ToShard message) {
    neighbours.values().forEach(neighbour -> neighbour.send(message));
  }

  public void send(int partition, Heading heading, Message message) {
    int site = heading.to();
    Neighbour way =
        message instanceof Message.Chunk ? wayForChunks(site, partition) : wayTo(site, partition);
    if (message instanceof Message.Ask) {
      var ask = new ToShard.Replication(partition, heading.around(message));
      targetsOf(ask).forEach(target -> target.send(ask));
    }
    if (way != null && !(message instanceof Message.Ask && way.endpoint().site() == site)) {
      way.send(partition, heading, message);
    }
  }

  /** Passes on a message between two sites that cannot reach each other. */
  public void relay(ToShard.Replication message) {
    Envelope envelope = message.envelope();
    if (envelope.isAsk() || envelope.message() instanceof Message.Report) {
      targetsOf(message).forEach(target -> relay(message, target));
    } else {
      relay(message, host(envelope.to(), message.partition()));
    }
  }

  public boolean canStreamTo(int site, int partition) {
    return hasRoom(wayTo(site, partition)) && hasRoom(wayForChunks(site, partition));
  }

  /** Whether messages pass both ways between us and another site's replica. */
  public boolean reachesAnotherSite(int partition) {
    return reaches(otherSite(1), partition) || reaches(otherSite(2), partition);
  }

  public boolean reaches(int site, int partition) {
    return isGood(host(site, partition));
  }

  public boolean reachesSlowly(int site, int partition) {
    Neighbour host = host(site, partition);
    return host != null && isGood(host) && !host.contact.isQuick();
  }

  /**
   * Whether our links are slow while the other two sites have a quick one, and would own better.
   */
  public boolean isOutlying(int partition) {
    Neighbour one = host(otherSite(1), partition);
    Neighbour other = host(otherSite(2), partition);
    return !isNear(one)
        && !isNear(other)
        && (isLateButNear(one, otherSite(2)) || isLateButNear(other, otherSite(1)));
  }

  /** Whether a site's replica is reached, but its disk takes nothing or it has no generation. */
  public boolean isDisabled(int site, int partition) {
    Neighbour host = host(site, partition);
    return host != null && (!host.canWrite || host.generation(partition) == 0) && isGood(host);
  }

  /**
   * Whether the other sites have suspended ours. One that serves speaks for one that is out of
   * reach, since a readmission needs both.
   */
  public boolean haveSuspendedUs(int partition) {
    for (int step = 1; step < SITES; step++) {
      int site = otherSite(step);
      int third = otherSite(SITES - step);
      if (hasSuspendedUs(site, partition)
          && (reaches(third, partition)
              ? hasSuspendedUs(third, partition)
              : servesAt(site, partition))) {
        return true;
      }
    }
    return false;
  }

  /** Whether one site is out of our reach, but near the other, which serves. */
  public boolean reachesOneThroughTheOther(int partition) {
    for (int step = 1; step < SITES; step++) {
      int site = otherSite(step);
      int third = otherSite(SITES - step);
      if (servesAt(site, partition)
          && saysIsNear(host(site, partition), third)
          && !reachesAnyAt(third)) {
        return true;
      }
    }
    return false;
  }

  /** The replica that runs with the third site suspended, and so holds every change. */
  public @Nullable Neighbour soleSource(int partition) {
    for (int step = 1; step < SITES; step++) {
      Neighbour host = host(otherSite(step), partition);
      ToShard.Hosting hosting = host == null ? null : host.hosted[partition];
      if (hosting != null
          && hosting.suspendedSites() == 1 << otherSite(SITES - step)
          && runsAt(otherSite(step), partition)) {
        return host;
      }
    }
    return null;
  }

  /** Whether a shard of this site has a replica that is asking for a generation. */
  public boolean isAskingAt(int site, int partition) {
    return neighbours.values().stream()
        .anyMatch(one -> one.endpoint().site() == site && one.generation(partition) == 0);
  }

  /** How long ago the last moment is that this shard has answered. See {@link Echoes}. */
  public long nanosSinceAnswered(Endpoint shard) {
    Neighbour one = byEndpoint.get(shard);
    return one == null ? Long.MAX_VALUE : one.echoes.ageNanos(context.nowNanos());
  }

  /** Whether both serve with ours suspended, and know no later waiver: they hold every change. */
  public boolean doWithoutUs(int partition, long waiver) {
    return haveSuspendedUs(partition)
        && otherSitesServe(partition)
        && neighbours.values().stream()
            .map(one -> one.hosted[partition])
            .noneMatch(hosting -> hosting != null && hosting.waiver() > waiver);
  }

  public Hearing hearing(int site, int partition) {
    Neighbour host = host(site, partition);
    if (host == null || host.contact.unexplainedNanos() >= context.timings.lostNanos()) {
      return Hearing.LOST;
    }
    boolean fading = host.contact.unexplainedNanos() >= context.timings.fadingNanos();
    return fading ? Hearing.FADING : Hearing.HEARD;
  }

  public boolean otherSitesFlushQuickly() {
    return flushesQuickly(otherSite(1)) && flushesQuickly(otherSite(2));
  }

  public boolean anotherSiteServes(int partition) {
    return servesAt(otherSite(1), partition) || servesAt(otherSite(2), partition);
  }

  public boolean otherSitesServe(int partition) {
    return servesAt(otherSite(1), partition) && servesAt(otherSite(2), partition);
  }

  public boolean otherSitesServeQuickly(int partition) {
    return otherSitesServe(partition)
        && !reachesSlowly(otherSite(1), partition)
        && !reachesSlowly(otherSite(2), partition);
  }

  /** Whether a site's replica is reached, and says that it serves. */
  public boolean servesAt(int site, int partition) {
    Neighbour host = host(site, partition);
    ToShard.Hosting hosting = host == null ? null : host.hosted[partition];
    return hosting != null && hosting.readiness() == Readiness.SERVING && isGood(host);
  }

  /** Whether a site's replica says that it is about to stop, or to go to another node. */
  public boolean isLeaving(int site, int partition) {
    Neighbour host = host(site, partition);
    ToShard.Hosting hosting = host == null ? null : host.hosted[partition];
    return hosting != null && hosting.readiness() == Readiness.GONE;
  }

  /** Whether another site's replica is reached, and has finished its recovery. */
  public boolean anotherSiteRuns(int partition) {
    return runsAt(otherSite(1), partition) || runsAt(otherSite(2), partition);
  }

  /** Whether a site that {@link #anotherSiteRuns runs} has applied a later change of keys. */
  public boolean anotherSiteHasKeysAfter(int partition, long index) {
    return keysIndexAt(otherSite(1), partition) > index
        || keysIndexAt(otherSite(2), partition) > index;
  }

  /**
   * The shard in reach with the latest change of keys after this one, even if it is recovering. One
   * that has missed a waiver does not count, since its changes may have been given up.
   */
  public @Nullable Neighbour withKeysAfter(int partition, long index, long waiver) {
    Neighbour latest = null;
    long latestIndex = index;
    for (int step = 1; step < SITES; step++) {
      Neighbour host = host(otherSite(step), partition);
      ToShard.Hosting hosting = host == null ? null : host.hosted[partition];
      if (hosting != null
          && hosting.keysIndex() > latestIndex
          && hosting.waiver() >= waiver
          && isGood(host)) {
        latest = host;
        latestIndex = hosting.keysIndex();
      }
    }
    return latest;
  }

  /** The shard that hosts a partition at a site, which for our own site is never this one. */
  public @Nullable Neighbour host(int site, int partition) {
    return hosts[site * partitions + partition];
  }

  public boolean isDrained(Endpoint shard) {
    Neighbour one = byEndpoint.get(shard);
    return one != null && one.missed != null && one.missed.drained();
  }

  /** Whether this shard has told us what it hosts. */
  public boolean hasListed(Endpoint shard) {
    Neighbour one = byEndpoint.get(shard);
    return one != null && one.listed;
  }

  /** The nodes of our site that any neighbour's {@link ToShard.Roster} names. */
  public Set<Integer> namedNodes() {
    return namedNodes;
  }

  /** Those of them on which a neighbour has last seen a replica. */
  public Set<Integer> namedHosts() {
    return namedHosts;
  }

  /** The nodes of a site that any neighbour remembers, whether or not its file has them. */
  public Set<Integer> rememberedNodes(int site) {
    return rememberedNodes.get(site);
  }

  public Collection<Neighbour> all() {
    return neighbours.values();
  }

  /** The other shards of this site. */
  public List<Neighbour> siblings() {
    return siblings;
  }

  public List<Endpoint> reachable() {
    return neighbours.values().stream().filter(this::isGood).map(Neighbour::endpoint).toList();
  }

  private void count(Neighbour from, int messageBytes) {
    if (from.endpoint().site() != context.site()) {
      context.count(Stat.BYTES_FROM_SITES, Integer.BYTES + messageBytes);
    }
  }

  /** A link that is older than level 7 gets it with its next heartbeat. */
  private void remind(Neighbour neighbour) {
    if (!neighbour.reminded && context.level().atLeast(Level.V7)) {
      neighbour.reminded = true;
      neighbour.send(new ToShard.Remembered(neighbour.acquaintance.age));
    }
  }

  private void gatherRosters() {
    namedNodes = gather(ToShard.Roster::nodes);
    namedHosts = gather(ToShard.Roster::hosts);
    rememberedNodes =
        IntStream.range(0, SITES)
            .mapToObj(site -> gather(roster -> roster.rememberedAt(site)))
            .toList();
  }

  private Set<Integer> gather(Function<ToShard.Roster, List<Integer>> part) {
    return neighbours.values().stream()
        .flatMap(one -> part.apply(one.roster).stream())
        .collect(Collectors.toSet());
  }

  private void relay(ToShard.Replication message, @Nullable Neighbour target) {
    // One lost chunk ends a whole transfer, whose window already bounds what can queue here.
    boolean isChunk = message.envelope().message() instanceof Message.Chunk;
    if (target != null && (isChunk ? target.contact.isOpen() : isGood(target) && hasRoom(target))) {
      context.count(Stat.MESSAGES_RELAYED);
      target.send(message);
    }
  }

  /**
   * The shards for an ask, or for a report that is relayed. Replicas that are asking all announce
   * generation 0, and one may be a leftover, so an ask goes to each of the newest. A report does
   * not say who drew it, so it also goes to each that is asking.
   */
  private List<Neighbour> targetsOf(ToShard.Replication message) {
    int partition = message.partition();
    int site = message.envelope().to();
    Neighbour host = host(site, partition);
    if (host == null) {
      return List.of();
    }
    long newest = host.generation(partition);
    long asker = message.envelope().isAsk() ? newest : 0;
    return neighbours.values().stream()
        .filter(one -> one.endpoint().site() == site)
        .filter(one -> one.generation(partition) == newest || one.generation(partition) == asker)
        .toList();
  }

  /** A transfer's own queue can make a link late, and it cannot survive a change of way. */
  private @Nullable Neighbour wayForChunks(int site, int partition) {
    Neighbour direct = host(site, partition);
    return direct != null && direct.contact.isOpen() ? direct : wayTo(site, partition);
  }

  private static boolean hasRoom(@Nullable Neighbour way) {
    return way != null && way.link.isWritable();
  }

  /** The direct link, or the third site while only that way works or is quick. */
  private @Nullable Neighbour wayTo(int site, int partition) {
    Neighbour direct = host(site, partition);
    if (isNear(direct)) {
      return direct;
    }
    Neighbour third = host(SITES - site - context.site(), partition);
    if (isGood(direct)) {
      return isNear(third) && saysIsNear(third, site) ? third : direct;
    }
    return isGood(third) ? third : direct;
  }

  private boolean runsAt(int site, int partition) {
    Neighbour host = host(site, partition);
    ToShard.Hosting hosting = host == null ? null : host.hosted[partition];
    return hosting != null
        && hosting.readiness().compareTo(Readiness.ISOLATED) >= 0
        && isGood(host);
  }

  long keysIndexAt(int site, int partition) {
    Neighbour host = host(site, partition);
    ToShard.Hosting hosting = host == null ? null : host.hosted[partition];
    return hosting != null && runsAt(site, partition) ? hosting.keysIndex() : 0;
  }

  private boolean hasSuspendedUs(int site, int partition) {
    Neighbour host = host(site, partition);
    ToShard.Hosting hosting = host == null ? null : host.hosted[partition];
    return hosting != null && hosting.suspendedSites() == 1 << context.site() && isGood(host);
  }

  private boolean reachesAnyAt(int site) {
    return reachable().stream().anyMatch(shard -> shard.site() == site);
  }

  private boolean flushesQuickly(int site) {
    return neighbours.values().stream()
        .anyMatch(one -> one.endpoint().site() == site && one.flushesQuickly && isGood(one));
  }

  private int otherSite(int step) {
    return (context.site() + step) % SITES;
  }

  private boolean isGood(@Nullable Neighbour neighbour) {
    return neighbour != null && neighbour.contact.isGood();
  }

  private boolean isNear(@Nullable Neighbour neighbour) {
    return neighbour != null && neighbour.contact.isGood() && !neighbour.contact.isLate();
  }

  private static boolean isLateButNear(@Nullable Neighbour neighbour, int site) {
    return neighbour != null && neighbour.contact.isLate() && saysIsNear(neighbour, site);
  }

  private static boolean saysIsNear(@Nullable Neighbour neighbour, int site) {
    return neighbour != null && (neighbour.nearSites & 1 << site) != 0;
  }

  private void stir() {
    calmNanos = context.listenedNanos() + context.timings.callNanos();
  }

  private void chooseHost(int site, int partition) {
    stir();
    Neighbour best = null;
    for (Neighbour one : neighbours.values()) {
      if (one.endpoint().site() == site
          && one.generation(partition) >= (best == null ? 0 : best.generation(partition))) {
        best = one;
      }
    }
    hosts[site * partitions + partition] = best;
  }
}
