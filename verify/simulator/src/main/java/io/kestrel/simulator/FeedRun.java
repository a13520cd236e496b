package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.client.FeedReader;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Refusal;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.world.World;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A reader of the change feed that pauses, changes its site, and dies and resumes from an old
 * cursor.
 */
public final class FeedRun {
  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private final Feed.Scope scope;
  private final FeedMirror mirror;
  private final BitSet complete = new BitSet();
  private List<FeedPosition> saved;
  private FeedReader reader;
  private int site;
  private int openCalls;
  private boolean playing;

  public FeedRun(Simulation simulation, Feed.Scope scope) {
    this.simulation = simulation;
    this.scope = scope;
    world = simulation.world();
    cluster = simulation.cluster();
    mirror = new FeedMirror(cluster);
    saved = Collections.nCopies(cluster.topology().partitions(), FeedPosition.START);
    reader = new FeedReader(scope, saved, mirror);
  }

  public FeedRun play() {
    playing = true;
    step();
    return this;
  }

  /** Once the cluster is quiet, the reader must come to hold exactly its state. */
  public void finish() {
    playing = false;
    simulation.awaitServing();
    if (cluster.agents().stream().allMatch(agent -> agent.level().atLeast(Level.V7))) {
      new Ending(simulation).settle();
      simulation.require("the feed's calls end", () -> openCalls == 0);
      complete.clear();
      simulation.require("the feed's reader is current", this::readsToTheEnd);
      mirror.require(new Stored(simulation).all(), scope);
    }
  }

  private boolean readsToTheEnd() {
    if (complete.cardinality() == saved.size()) {
      return true;
    }
    if (openCalls == 0) {
      round();
    }
    return false;
  }

  private void step() {
    if (!playing) {
      return;
    }
    if (openCalls == 0) {
      switch (world.between(0, 9)) {
        case 0, 1, 2 -> saved = reader.cursor().orElse(saved);
        case 3, 4 -> site = world.between(0, SITES - 1);
        case 5 -> {
          mirror.onResumed();
          reader = new FeedReader(scope, saved, mirror);
          if (saved.contains(FeedPosition.START)) {
            mirror.clear();
          }
        }
        default -> {}
      }
      round();
    }
    world.after(world.roughly(20 * MS, 3 * SECOND), this::step);
  }

  private void round() {
    for (Feed.Read read : reader.reads()) {
      openCalls++;
      cluster
          .firstAgent(site)
          .administer(
              call(read),
              answer -> {
                openCalls--;
                if (answer instanceof Feed.Changes changes) {
                  mirror.onAnswer(read.partition(), changes);
                  complete.set(read.partition(), reader.accept(read, changes));
                  if (changes.reset()) {
                    complete.clear();
                  }
                }
              });
    }
  }

  private static BiConsumer<NodeClient, Consumer<Answer>> call(Feed.Read read) {
    return onceFinalized((client, done) -> client.call(read, client.nowNanos(), done));
  }

  /** Before level 7 the call is refused, as the API would refuse it. */
  static BiConsumer<NodeClient, Consumer<Answer>> onceFinalized(
      BiConsumer<NodeClient, Consumer<Answer>> call) {
    return (client, done) -> {
      if (client.level().atLeast(Level.V7)) {
        call.accept(client, done);
      } else {
        done.accept(Refusal.BUSY.answer());
      }
    };
  }
}
