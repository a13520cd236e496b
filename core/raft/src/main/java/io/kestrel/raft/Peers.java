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
  final int partition;
  final UsualMessages usual;
  private final Environment env;
  private final HardState hardState;
  private final List<Runnable> held = new ArrayList<>();
  private boolean holding;

  // For the two sites in turn, as of this edition of the hard state.
  private Heading toFirst;
  private Heading toSecond;
  private int edition;

  Peers(int partition, int self, Environment env, HardState hardState) {
    this.partition = partition;
    this.self = self;
    this.env = env;
    this.hardState = hardState;
    sites = List.of((self + 1) % SITES, (self + 2) % SITES);
    usual = env.workspace().outgoing;
    toFirst = newHeading(sites.get(0));
    toSecond = newHeading(sites.get(1));
    edition = hardState.edition();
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
    if (hardState.isBallotDurable()) {
      env.send(headingTo(site), message);
    } else {
      holdCopy(headingTo(site), message);
    }
  }

  void sendToBoth(Message message) {
    for (int site : sites) {
      send(site, message);
    }
  }

  /** Answers one particular process, which may not be the one that the site's messages go to. */
  void reply(int site, Message message, Consumer<Envelope> sender) {
    Envelope envelope = headingTo(site).around(message);
    hold(() -> sender.accept(envelope));
    release();
  }

  void release() {
    if (holding && hardState.isBallotDurable()) {
      held.forEach(Runnable::run);
      dropHeld();
    }
  }

  void dropHeld() {
    holding = false;
    held.clear();
  }

  private void holdCopy(Heading heading, Message message) {
    Message copy = Message.decode(new Decoder(Encoder.bytesOf(message)));
    hold(() -> env.send(heading, copy));
  }

  private void hold(Runnable send) {
    holding = true;
    if (held.size() < MAX_HELD) {
      held.add(send);
    }
  }

  private Heading headingTo(int site) {
    if (edition != hardState.edition()) {
      edition = hardState.edition();
      toFirst = newHeading(toFirst.to());
      toSecond = newHeading(toSecond.to());
    }
    return site == (self + 1) % SITES ? toFirst : toSecond;
  }

  private Heading newHeading(int site) {
    return new Heading(
        self, site, hardState.generation(self), hardState.generation(site), hardState.term());
  }
}
