package io.kestrel.agent;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Form;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.overload.Sender;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.watch.PeerMetrics;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Shape;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.protocol.Digits;
import org.jspecify.annotations.Nullable;

/**
 * What was decided of an AIR, a ULR or an SRR that has been screened, routed, validated and
 * authorised. It holds for each request with the same {@link Gist} on that connection.
 */
final class Precedent implements Serving.Served {
  private static final int ROW_FOR_A_SHAPE = 3;
  private static final int SHAPES_MISSED = 256;

  final PeerLink link;
  final Connection connection;
  final Origin origin;
  final Sender sender;
  final long hostKey;
  final int maxPerSecond;
  final int priority;
  final boolean isSampled;
  final Asked asked;
  final Command command;
  final Handler.Work work;
  final Form form;
  final boolean offersDoic;
  final boolean hostRouted;

  /** Whether it names a number alone, whose holder must first be found. */
  final boolean byNumber;

  final String destinationRealm;
  final int hash;
  final byte[] gist;
  private final long[] successes;
  private final int revision;
  private final Level level;

  /** The one for the same gist where the phone is abroad and not at home, or the reverse. */
  @Nullable Precedent other;

  /** That of one of its requests, once several have come in a row. */
  @Nullable Shape shape;

  private int inARow;
  private int otherShapes;

  /** For the request whose fields the link holds. */
  Precedent(
      PeerLink link,
      Origin origin,
      Form form,
      Envelope envelope,
      Gist gist,
      Level level,
      Limits limits) {
    priority = link.fields().priorityOr(limits.defaultPriority());
    this.link = link;
    connection = link.connection();
    this.origin = origin;
    this.form = form;
    this.level = level;
    this.gist = gist.toBytes();
    hash = hashOf(link, gist);
    revision = link.revision();
    sender = origin.sender();
    hostKey = origin.hostKey();
    isSampled = origin.rule().oneIdCounter();
    maxPerSecond = origin.rule().maxRequestsPerSecond();
    asked = link.handler().asked();
    command = asked.command();
    work = asked.work();
    successes = link.metrics().successesOf(command);
    offersDoic = envelope.offersDoic();
    hostRouted = link.fields().has(Avp.DESTINATION_HOST);
    byNumber = link.fields().imsi() == Digits.NONE;
    destinationRealm = link.fields().destinationRealm();
  }

  /**
   * Learns a shape from requests that come in a row, and now and then anew, since the first may
   * have been a rare one. Behind a busy relay, to try a shape would only cost its cache misses.
   */
  void onFoundByGist(boolean wasLatest, Gist read, Message request) {
    inARow = wasLatest ? Math.min(inARow + 1, ROW_FOR_A_SHAPE) : 0;
    if (inARow == ROW_FOR_A_SHAPE && otherShapes++ % SHAPES_MISSED == 0) {
      shape = read.shapeOf(request);
    }
  }

  static int hashOf(PeerLink link, Gist gist) {
    return gist.hash() ^ (int) link.id();
  }

  @Override
  public PeerLink link() {
    return link;
  }

  @Override
  public Sender sender() {
    return sender;
  }

  @Override
  public Handler.Work work() {
    return work;
  }

  @Override
  public boolean offersDoic() {
    return offersDoic;
  }

  @Override
  public boolean isHostRouted() {
    return hostRouted;
  }

  @Override
  public void record(Result result, long waitNanos) {
    if (!PeerMetrics.addsSuccess(successes, result, waitNanos, 1)) {
      link.metrics().record(command, result, waitNanos);
    }
  }

  /** Brings what an answer needs into the processor's cache. The sum means nothing. */
  int fetchForAnswer() {
    return link.revision()
        + (int) (successes[0] + successes[successes.length / 2] + connection.queuedBytes())
        + (offersDoic ? sender.fetch() : 0);
  }

  /** The same for a request. Behind a relay, each is from another host than the last. */
  long fetchForRequest() {
    return gist[0] + gist[gist.length / 2] + gist[gist.length - 1] + sender.fetch() + form.fetch();
  }

  /** New settings, a new level and the end of its connection all end it. */
  boolean stands(Level now) {
    return revision == link.revision() && level == now;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isOn(PeerLink from) {
    return link == from;
  }
}
