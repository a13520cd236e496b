package io.kestrel.node;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Topology;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The nodes that our site may have, though our cluster file lacks them. Such a node gets no link,
 * so nothing could fence it: it counts as a silent sibling. Other shards' files name some. Our own
 * earlier files name others, which count until the site serves every partition without them.
 */
final class Rosters {
  private final int site;
  private final Neighbours neighbours;
  private final Consumer<String> say;
  private Topology topology;
  private List<Integer> listed = List.of();

  /** The nodes that our files have named, but for those that were leaving and had no link. */
  private Set<Integer> remembered = Set.of();

  private boolean omitsANode;
  private boolean hasLeavingNodes;
  private Consumer<Set<Integer>> keep = _ -> {};

  /** Whether a replica has had a successor that this cluster file does not explain. */
  private boolean outdated;

  Rosters(int site, Topology topology, Neighbours neighbours, Consumer<String> say) {
    this.site = site;
    this.topology = topology;
    this.neighbours = neighbours;
    this.say = say;
    reconfigure(topology);
  }

  /** See {@link Shard#rememberNodes}. */
  void recall(Set<Integer> kept, Consumer<Set<Integer>> keeper) {
    remembered = kept;
    keep = keeper;
    reconfigure(topology);
  }

  void reconfigure(Topology next) {
    outdated &= topology.nodes().equals(next.nodes());
    topology = next;
    listed = next.nodesAt(site).stream().map(Topology.Node::id).toList();
    hasLeavingNodes = !listed.equals(stayingAt(site));
    List<Integer> omitted = unlisted(remembered).sorted().toList();
    if (!omitted.isEmpty()) {
      say.accept(
          "the cluster file lacks nodes "
              + omitted
              + " of this site, which still ran or were not marked as leaving, so any partitions that they have"
              + " wait; use the latest file, or stop them and list them once more with 'leaving: true'");
    }
    remember(omitted);
    sendAll();
  }

  void tick() {
    if (neighbours.latestHosts.takeChange()) {
      sendAll();
    }
  }

  /** We may have missed the file in which they were leaving. */
  void forgetNeedlessNodes(IntPredicate isServedAtOurSite) {
    if (omitsANode && IntStream.range(0, topology.partitions()).allMatch(isServedAtOurSite)) {
      remember(List.of());
    } else if (hasLeavingNodes) {
      remember(unlisted(remembered).toList());
    }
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
    return Stream.concat(unlisted(neighbours.namedNodes()), unlisted(remembered));
  }

  /**
   * Another shard's file may be the old one, and name a node that has long been removed. So that
   * takes some sign of a replica there.
   */
  boolean listEveryNode() {
    return !omitsANode
        && listed.containsAll(outdated ? neighbours.namedNodes() : neighbours.namedHosts());
  }

  private Stream<Integer> unlisted(Set<Integer> ids) {
    return ids.stream().filter(id -> !listed.contains(id));
  }

  private void remember(List<Integer> omitted) {
    if (omitsANode && omitted.isEmpty()) {
      say.accept("no partition waits any more for a node that the cluster file lacks");
    }
    omitsANode = !omitted.isEmpty();
    List<Integer> linked =
        neighbours.siblings().stream()
            .map(one -> one.endpoint().process())
            .filter(listed::contains)
            .toList();
    Set<Integer> next =
        Stream.of(omitted, stayingAt(site), linked)
            .flatMap(List::stream)
            .collect(toUnmodifiableSet());
    if (!next.equals(remembered)) {
      remembered = next;
      keep.accept(next);
    }
  }

  private void sendAll() {
    List<ToShard.Roster> rosters =
        IntStream.range(0, Endpoint.SITES).mapToObj(this::rosterOf).toList();
    neighbours.all().forEach(to -> to.send(rosters.get(to.endpoint().site())));
  }

  private ToShard.Roster rosterOf(int anySite) {
    List<Integer> ids = stayingAt(anySite);
    List<Integer> hosts = neighbours.latestHosts.at(anySite);
    return new ToShard.Roster(ids, ids.stream().filter(hosts::contains).toList());
  }

  private List<Integer> stayingAt(int anySite) {
    return topology.nodesAt(anySite).stream()
        .filter(node -> !node.leaving())
        .map(Topology.Node::id)
        .toList();
  }
}
