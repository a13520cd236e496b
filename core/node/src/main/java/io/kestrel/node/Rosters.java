package io.kestrel.node;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a site may have, though our cluster file lacks them. Such a node gets no link, and
 * two of them could be a majority. Other shards name some. Our own earlier files name others, which
 * count until their site serves every partition without them.
 *
 * <p>One of our site counts as a silent sibling. If it was {@link KnownNode#excused excused}, it
 * holds up only what would be unsafe if it ran again.
 */
final class Rosters {
  private final Context context;
  private final int site;
  private final Neighbours neighbours;
  private final Consumer<String> say;
  private Topology topology;

  /** By site, the ids in our file. */
  private List<List<Integer>> listed = List.of();

  private Set<KnownNode> remembered = Set.of();

  /** Those of them that our file lacks. */
  private List<KnownNode> dropped = List.of();

  /** By site, when it last left a partition unserved, in listening time. */
  private final long[] unservedNanos = new long[Endpoint.SITES];

  /** When another shard's file last had a node of our site that ours lacks, in listening time. */
  private long namedNanos;

  private long lookedNanos;
  private boolean omitsANode;
  private boolean lacksAMajority;
  private boolean hasLeavingNodes;
  private Consumer<Set<KnownNode>> keep = _ -> {};

  /** Whether a replica has had a successor that this cluster file does not explain. */
  private boolean outdated;

  Rosters(Context context, Topology topology, Neighbours neighbours, Consumer<String> say) {
    this.context = context;
    site = context.site();
    this.topology = topology;
    this.neighbours = neighbours;
    this.say = say;
    reconfigure(topology);
  }

  /** See {@link Shard#rememberNodes}. */
  void recall(Set<KnownNode> kept, Consumer<Set<KnownNode>> keeper) {
    remembered = kept;
    keep = keeper;
    reconfigure(topology);
  }

  void reconfigure(Topology next) {
    if (hasLeavingNodes) {
      remember(dropped); // One that has only just given its last partition away is excused too.
    }
    outdated &= topology.nodes().equals(next.nodes());
    topology = next;
    listed =
        sites()
            .mapToObj(each -> next.nodesAt(each).stream().map(Topology.Node::id).toList())
            .toList();
    hasLeavingNodes = !listed.get(site).equals(stayingAt(site));
    remember(remembered.stream().filter(node -> !lists(node.site(), node.id())).toList());
    List<Integer> omitted = omitted();
    if (!omitted.isEmpty()) {
      say.accept(
          "the cluster file lacks nodes "
              + omitted
              + " of this site, which still ran or were not marked as leaving, so any partitions that they have"
              + " wait; use the latest file, or stop them and list them once more with 'leaving: true'");
    }
    sendAll();
  }

  void tick() {
    if (neighbours.latestHosts.takeChange()) {
      sendAll();
    }
  }

  /** A replica that wakes from a pause claims to serve for a moment, though it may be outlived. */
  void forgetNeedlessNodes(IntPredicate isServedHere) {
    long nowNanos = context.listenedNanos();
    boolean wasPaused = context.nanosSince(lookedNanos) > context.timings.callNanos();
    lookedNanos = context.nowNanos();
    for (int anySite = 0; anySite < Endpoint.SITES; anySite++) {
      if (wasPaused || !servesAll(anySite, isServedHere)) {
        unservedNanos[anySite] = nowNanos;
      }
    }
    long proofNanos = 2 * context.timings.electionNanos();
    List<Integer> named = unlisted(neighbours.namedNodes()).sorted().toList();
    namedNanos = named.isEmpty() ? namedNanos : nowNanos;
    List<KnownNode> needed = new ArrayList<>(dropped);
    needed.removeIf(node ->
        nowNanos - unservedNanos[node.site()] >= proofNanos
            && !(node.site() == site && node.excused() && nowNanos - namedNanos < proofNanos));
    // Such a node may go on with that shard, just when we no longer hear of it.
    named.stream()
        .filter(id -> !idsAt(site, needed.stream()).contains(id))
        .forEach(id -> needed.add(new KnownNode(site, id, true)));
    if (!needed.equals(dropped)) {
      remember(needed);
      sendAll();
    } else if (hasLeavingNodes) {
      remember(dropped);
    }
    warnOfAMajority();
  }

  /** Whether this shard or another remembers a node of a site that our file lacks. */
  boolean lackANodeAt(int anySite) {
    return dropped.stream().anyMatch(node -> node.site() == anySite)
        || !listed.get(anySite).containsAll(neighbours.rememberedNodes(anySite));
  }

  /** Whether nodes that our file lacks may have the partition at our site and at another. */
  boolean mayLackAMajority(int partition) {
    return lackANodeAt(site)
        && sites()
            .anyMatch(
                other -> other != site && lackANodeAt(other) && !isAccountedFor(other, partition));
  }

  /**
   * Whether a new replica would fence a dropped sibling, and yet could not recover, since a site
   * that it needs lacks the partition. That sibling may be listed again with the better copy.
   */
  boolean wouldFenceInVain(int partition) {
    return dropped.stream().anyMatch(node -> node.site() == site)
        && !neighbours.haveSuspendedUs(partition)
        && neighbours.soleSource(partition) == null
        && sites().anyMatch(other -> other != site && listedHost(other, partition) == null);
  }

  void send(Neighbour to) {
    to.send(rosterOf(to.endpoint().site()));
  }

  /**
   * Whether another cluster file names a node that may have a replica's successor. If so, it counts
   * as a sibling until our own file changes.
   */
  boolean findAddedNode() {
    outdated = unlistedNodes().findAny().isPresent();
    return outdated;
  }

  Stream<Integer> unlistedNodes() {
    return Stream.concat(unlisted(neighbours.namedNodes()), omitted().stream());
  }

  /**
   * Another shard's file may be the old one, and name a node that has long been removed. So that
   * takes some sign of a replica there.
   */
  boolean listEveryNode() {
    return !omitsANode
        && listed
            .get(site)
            .containsAll(outdated ? neighbours.namedNodes() : neighbours.namedHosts());
  }

  private Stream<Integer> unlisted(Set<Integer> ids) {
    return ids.stream().filter(id -> !lists(site, id));
  }

  private void warnOfAMajority() {
    boolean wasSaid = lacksAMajority;
    lacksAMajority =
        lackANodeAt(site)
            && IntStream.range(0, topology.partitions()).anyMatch(this::mayLackAMajority);
    if (lacksAMajority && !wasSaid) {
      say.accept(
          "the cluster file lacks nodes of this site and of another, so any partitions that were on both"
              + " wait; list them again, and then start or replace them");
    }
  }

  /** The ids of the siblings that count as silent. */
  private List<Integer> omitted() {
    return idsAt(site, dropped.stream().filter(node -> !node.excused()));
  }

  private static List<Integer> idsAt(int anySite, Stream<KnownNode> nodes) {
    return nodes.filter(node -> node.site() == anySite).map(KnownNode::id).sorted().toList();
  }

  /** Whether a site's data is on a node that our file has, or the site is suspended. */
  private boolean isAccountedFor(int otherSite, int partition) {
    Neighbour host = listedHost(otherSite, partition);
    Neighbour source = neighbours.soleSource(partition);
    return (host != null && !host.hasAnEmptyReplica(partition))
        || (source != null && source.endpoint().site() != otherSite);
  }

  private boolean servesAll(int anySite, IntPredicate isServedHere) {
    for (int partition = 0; partition < topology.partitions(); partition++) {
      if (!(anySite == site && isServedHere.test(partition))
          && !(neighbours.servesAt(anySite, partition) && listedHost(anySite, partition) != null)) {
        return false;
      }
    }
    return true;
  }

  /** The link of a node that the file has just dropped is still open. */
  private @Nullable Neighbour listedHost(int anySite, int partition) {
    Neighbour host = neighbours.host(anySite, partition);
    return host != null && lists(anySite, host.endpoint().process()) ? host : null;
  }

  private static IntStream sites() {
    return IntStream.range(0, Endpoint.SITES);
  }

  private boolean lists(int anySite, int id) {
    return listed.get(anySite).contains(id);
  }

  private KnownNode asKnown(Topology.Node node) {
    boolean excused =
        node.site() == site
            && node.leaving()
            && neighbours.siblings().stream()
                .noneMatch(one -> one.endpoint().process() == node.id() && one.mayHostAny());
    return new KnownNode(node.site(), node.id(), excused);
  }

  private void remember(List<KnownNode> unlisted) {
    dropped = unlisted;
    if (omitsANode && omitted().isEmpty()) {
      say.accept("no partition waits any more for a node that the cluster file lacks");
    }
    omitsANode = !omitted().isEmpty();
    Set<KnownNode> next =
        Stream.concat(dropped.stream(), topology.nodes().stream().map(this::asKnown))
            .collect(toUnmodifiableSet());
    if (!next.equals(remembered)) {
      remembered = next;
      keep.accept(next);
    }
  }

  private void sendAll() {
    List<ToShard.Roster> rosters = sites().mapToObj(this::rosterOf).toList();
    neighbours.all().forEach(to -> to.send(rosters.get(to.endpoint().site())));
  }

  private ToShard.Roster rosterOf(int anySite) {
    List<Integer> ids = stayingAt(anySite);
    List<Integer> hosts = neighbours.latestHosts.at(anySite);
    return new ToShard.Roster(
        ids,
        ids.stream().filter(hosts::contains).toList(),
        sites().mapToObj(each -> idsAt(each, remembered.stream())).toList());
  }

  private List<Integer> stayingAt(int anySite) {
    return topology.nodesAt(anySite).stream()
        .filter(node -> !node.leaving())
        .map(Topology.Node::id)
        .toList();
  }
}
