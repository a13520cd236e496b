package io.kestrel.load.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.check.Digits;
import io.kestrel.check.Refusals;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.LocalNode;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An MME or SMS centre, connected to every site. It sends to its home site while it can, and
 * repeats a request through another site after a timeout or a lost connection, and by its {@link
 * Make} after 3002 or 3004.
 */
public final class Client {
  /** Traffic goes home this long after its connection has come back, at the latest. */
  private static final long RETURN_NANOS = 4_000_000_000L;

  private final Network network;
  private final int number;
  private final int homeSite;
  private final Consumer<Message> requests;
  private final SiteLink[] links;

  /** The site that is tried after each. Half the clients go round each way, to share the load. */
  private final int[] following;

  private final MessageWriter out = new MessageWriter();
  private final Abatement abatement = new Abatement();
  private final Envelope envelope = new Envelope();

  /** The AVPs that begin every request, and where the number of its session goes. */
  private final byte[] head;

  private final int sessionNumberAt;

  /** The AVPs that follow the result of every answer. */
  private final byte[] answerTail;

  private final long returnNanos;
  private int endToEndId;
  private boolean away;
  private long movingUntilNanos = Long.MIN_VALUE;

  /**
   * Dials at its first {@link #poll}.
   *
   * @param name the first label of its Origin-Host
   * @param requests hears each request of the HSS, which is then answered with success
   */
  public Client(
      Network network,
      Dialler dialler,
      String name,
      int number,
      int homeSite,
      Application application,
      Consumer<Message> requests) {
    this.network = network;
    this.number = number;
    this.homeSite = homeSite;
    this.requests = requests;
    String host = name + "." + network.realm();
    var local =
        new LocalNode(
            host, network.realm(), List.of(application), LocalNode.DEFAULT_WATCHDOG_NANOS);
    links = new SiteLink[network.sites()];
    int rank = number / links.length;
    Arrays.setAll(links, site -> new SiteLink(this, network, dialler, local, site, rank));
    int step = turnsForward(rank, network.agents().get(homeSite).size()) ? 1 : links.length - 1;
    following =
        IntStream.range(0, links.length).map(site -> (site + step) % links.length).toArray();
    var avps = new MessageWriter(application);
    byte[] session = (host + ";" + network.startSeconds() + ";").getBytes(UTF_8);
    int sessionAt = avps.reserveOctets(Avp.SESSION_ID, session.length + Digits.COUNT);
    System.arraycopy(session, 0, avps.array(), sessionAt, session.length);
    sessionNumberAt = sessionAt + session.length;
    avps.putApplication(application)
        .putNoStateMaintained()
        .putEncoded(local.origin())
        .putText(Avp.DESTINATION_REALM, network.realm());
    if (network.doic() && application == Application.S6A) {
      Abatement.offer(avps);
    }
    head = avps.toBytes();
    answerTail = new MessageWriter().putNoStateMaintained().putEncoded(local.origin()).toBytes();
    returnNanos = network.random().nextLong(RETURN_NANOS);
    // RFC 6733 section 3: the time in the high 12 bits keeps ids unique across a restart.
    endToEndId = (int) network.startSeconds() << 20;
  }

  public int number() {
    return number;
  }

  public int homeSite() {
    return homeSite;
  }

  /** The site that a new request goes to, or the home site if none can take it. */
  public int currentSite() {
    AgentLink home = linkTo(homeSite);
    away = !home.isOpen() || away && network.nowNanos() - home.openedNanos() < returnNanos;
    int site = away || !home.isUsable() ? otherSite(homeSite) : homeSite;
    return site < 0 ? homeSite : site;
  }

  /** Sends to this site first. */
  public void send(Transaction transaction, int site) {
    transaction.endToEndId = ++endToEndId;
    boolean withheld =
        transaction.command() == Command.AUTHENTICATION_INFORMATION
            && abatement.withholds(network.random(), network.nowNanos());
    if (!withheld && linkTo(site).isUsable()) {
      transmit(transaction, site);
    } else {
      transaction.transmissionFailed(withheld ? Transaction.WITHHELD : Transaction.NO_CONNECTION);
      transaction.onGivenUp();
    }
  }

  /** Sends once, and to this site alone. */
  public void sendOnce(Transaction transaction, int site) {
    transaction.pinned = true;
    send(transaction, site);
  }

  /** Runs the timers. Call it every few milliseconds. */
  public void poll() {
    for (SiteLink link : links) {
      link.poll();
    }
  }

  public int pending() {
    return Arrays.stream(links).mapToInt(SiteLink::pending).sum();
  }

  /** Why the connection to a site is not open, if it is not. */
  public Optional<String> problem(int site) {
    return linkTo(site).isOpen() ? Optional.empty() : Optional.of(linkTo(site).problem());
  }

  /** Says goodbye to every site. Do not poll afterwards. */
  public void disconnect() {
    Arrays.stream(links).forEach(SiteLink::disconnect);
  }

  /** All that waited on a lost connection goes to the others at once. */
  void beginMove() {
    movingUntilNanos = network.nowNanos() + network.timeoutNanos();
  }

  /** Whether a long queue may be of our own making, and so is no reason to give a request up. */
  boolean isMoving() {
    return network.nowNanos() < movingUntilNanos;
  }

  void onAnswer(Transaction transaction, Message answer, Result result) {
    if (network.doic()) {
      abatement.read(answer, network.nowNanos());
    }
    if (result.equals(Result.TOO_BUSY)
        || result.equals(Result.UNABLE_TO_DELIVER)
        || (result.equals(network.busy()) && Refusals.isPassing(answer))) {
      onFailed(transaction, result);
    } else {
      transaction.onAnswer(answer, result);
    }
  }

  void onFailed(Transaction transaction, Result result) {
    boolean tooBusy = result.equals(Result.TOO_BUSY);
    transaction.inDoubt |= !tooBusy && !result.equals(network.busy());
    transaction.transmissionFailed(result);
    boolean open5gs = network.make() == Make.OPEN5GS;
    transaction.barred = open5gs && tooBusy;
    boolean again =
        (result.isProtocolError() ? !open5gs : !result.equals(network.busy()))
            && !transaction.pinned
            && transaction.attempts < network.attempts();
    int site = again ? otherSite(transaction.site) : -1;
    if (site < 0) {
      transaction.onGivenUp();
    } else {
      transmit(transaction, site);
    }
  }

  MessageWriter answer(Message request) {
    requests.accept(request);
    envelope.open(request);
    for (AvpReader avps = request.avps(); avps.next(); ) {
      envelope.keep(avps);
    }
    envelope.beginAnswer(out, Result.SUCCESS).putEncoded(answerTail);
    if (request.command() == Command.INSERT_SUBSCRIBER_DATA) {
      out.putInt32(Avp.IMS_VOICE_OVER_PS_SESSIONS_SUPPORTED, 1);
    }
    return envelope.endAnswer(out);
  }

  private void transmit(Transaction transaction, int site) {
    transaction.attempts++;
    transaction.site = site;
    transaction.sentNanos = network.nowNanos();
    transaction.transmitting(site);
    AgentLink link = linkTo(site);
    out.beginRequest(transaction.command(), link.expect(transaction), transaction.endToEndId)
        .putEncoded(head);
    Digits.put(out.array(), Message.HEADER_BYTES + sessionNumberAt, transaction.endToEndId);
    if (transaction.inDoubt) {
      out.markRetransmitted();
    }
    transaction.write(out);
    link.send(out.end());
  }

  private AgentLink linkTo(int site) {
    return links[site].current();
  }

  /** The next usable site, or -1. */
  private int otherSite(int site) {
    for (int other = following[site]; other != site; other = following[other]) {
      if (linkTo(other).isUsable()) {
        return other;
      }
    }
    return -1;
  }

  /**
   * Which of the other sites it tries first. The rank also picks its agent, so by that alone a dead
   * site's clients would all come to every second agent.
   */
  static boolean turnsForward(int rank, int agents) {
    return (rank % agents + rank / agents) % 2 == 0;
  }
}
