package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The other two replicas. Messages to them wait until the term, vote and generations are on disk.
 */
final class Peers {
  private static final int MAX_HELD = 1024;

  final int self;
  final List<Integer> sites;
  private final int partition;
  private final Environment env;
  private final HardState hardState;
  private final List<Runnable> held = new ArrayList<>();

  Peers(int partition, int self, Environment env, HardState hardState) {
    this.partition = partition;
    this.self = self;
    this.env = env;
    this.hardState = hardState;
    sites = List.of((self + 1) % SITES, (self + 2) % SITES);
  }

  /** A site's place in the line to own this partition. Any one site's loss is shared evenly. */
  int rank(int site) {
    int distance = Math.floorMod(site - partition, SITES);
    return partition / SITES % 2 == 0 ? distance : (SITES - distance) % SITES;
  }

  /** The site that is neither this one nor the one given. */
  int third(int site) {
    return SITES - self - site;
  }

  /**
   * Whether a peer can be the other half of a majority. A waiver makes room for a suspended one.
   */
  boolean counts(int site) {
    return site != hardState.uncountedSite() || hardState.isWaived(third(site));
  }

  void send(int site, Message message) {
    Envelope envelope = address(site, message);
    if (hardState.isBallotDurable()) {
      env.send(envelope);
    } else {
      Envelope copy = Envelope.decode(new Decoder(Encoder.bytesOf(envelope)));
      hold(() -> env.send(copy));
    }
  }

  void sendToBoth(Message message) {
    for (int site : sites) {
      send(site, message);
    }
  }

  /** Answers one particular process, which may not be the one that the site's messages go to. */
  void reply(int site, Message message, Consumer<Envelope> sender) {
    Envelope envelope = address(site, message);
    hold(() -> sender.accept(envelope));
    release();
  }

  void release() {
    if (!held.isEmpty() && hardState.isBallotDurable()) {
      held.forEach(Runnable::run);
      held.clear();
    }
  }

  void dropHeld() {
    held.clear();
  }

  private void hold(Runnable send) {
    if (held.size() < MAX_HELD) {
      held.add(send);
    }
  }

  private Envelope address(int site, Message message) {
    return new Envelope(
        self,
        site,
        hardState.generation(self),
        hardState.generation(site),
        hardState.term(),
        message);
  }
}
