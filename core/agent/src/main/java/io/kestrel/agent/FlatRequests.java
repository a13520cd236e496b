package io.kestrel.agent;

import io.kestrel.agent.app.Form;
import io.kestrel.agent.app.Particulars;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Digits;

/** Finds the {@link Precedent} of an AIR, a ULR or an SRR, and admits the request by that. */
final class FlatRequests {
  private record Asker(PeerLink link, Origin origin, Level level) implements LinkAsker {}

  private final Gist gist;

  private final Precedents precedents = new Precedents();
  private final Peers peers;
  private final NodeClient client;
  private final Doorway doorway;
  private final FlatTransactions transactions;
  private final Particulars particulars;

  /** Whether the particulars are those of the request in hand. */
  private boolean isRead;

  FlatRequests(Peers peers, Doorway doorway, FlatTransactions transactions) {
    this.peers = peers;
    this.doorway = doorway;
    this.transactions = transactions;
    client = peers.client();
    gist = doorway.gist;
    particulars = transactions.inHand;
  }

  static boolean areFor(Command command) {
    return command == Command.AUTHENTICATION_INFORMATION
        || command == Command.UPDATE_LOCATION
        || command == Command.SEND_ROUTING_INFO_FOR_SM;
  }

  /** Returns false, with nothing changed, if the request must be read in full. */
  boolean takes(PeerLink link, Message request, Arrival arrival) {
    isRead = false;
    if (!mayHaveOne(request, arrival)) {
      return false;
    }
    Precedent like = precedents.latest(link, request.command(), client.level());
    if (like == null || like.shape == null || !gist.readLike(request, like.shape)) {
      if (!gist.read(request)) {
        return false;
      }
      Precedent latest = like;
      like = precedents.find(link, gist, client.level());
      if (like != null) {
        like.onFoundByGist(like.equals(latest), gist, request);
      }
    }
    if (like != null && doorway.setsAside(like, request, arrival)) {
      return true;
    }
    try {
      isRead = readParticulars(request);
      while (isRead && like != null && !like.form.fits(gist, request, particulars)) {
        like = like.other;
      }
    } catch (DiameterException _) {
      isRead = false;
    }
    if (!isRead || like == null || isRoutedAway(like, request)) {
      return false;
    }
    if (!arrival.hasWaited()) {
      peers.traces().offer(subscriber(), link.host(), true, request.bytes(), request.offset());
    }
    admit(like, request, arrival);
    return true;
  }

  /** Whether the request that it has just left to the general code should set a precedent. */
  boolean wantsPrecedent(PeerLink link, Origin origin, Message request) {
    // A User-Identifier is in the gist, and yet must agree with the User-Name.
    return isRead
        && !link.fields().has(Avp.USER_IDENTIFIER)
        && link.remembers(origin)
        && gist.read(request)
        && precedents.wants(Precedent.hashOf(link, gist));
  }

  /** Makes a precedent of that request, which is ours to serve, and takes it if it can. */
  boolean takesFirst(
      PeerLink link, Origin origin, Message request, Envelope envelope, Arrival arrival) {
    Level level = client.level();
    Form form = link.handler().form(peers.settings(), new Asker(link, origin, level));
    if (form == null || !form.fits(gist, request, particulars)) {
      return false;
    }
    var precedent =
        new Precedent(link, origin, form, envelope, gist, level, peers.settings().limits());
    Precedent first = precedents.find(link, gist, level);
    if (first == null) {
      precedents.add(precedent, level);
    } else {
      first.other = precedent;
    }
    admit(precedent, request, arrival);
    return true;
  }

  void poll() {
    precedents.sweep(client.level());
  }

  private static boolean mayHaveOne(Message request, Arrival arrival) {
    return areFor(request.command())
        && !(request.command() == Command.UPDATE_LOCATION
            && Transaction.mayBeACopy(request, arrival));
  }

  private boolean readParticulars(Message request) {
    transactions.clearHand();
    if (!gist.has(Gist.Part.SESSION_ID)
        || gist.envelopeBytes(request) > FlatTransactions.MOST_ENVELOPE_BYTES) {
      return false;
    }
    particulars.imsi =
        gist.has(Gist.Part.USER_NAME)
            ? DigitAvps.text(gist, Gist.Part.USER_NAME, request)
            : Digits.NONE;
    particulars.msisdn =
        gist.has(Gist.Part.MSISDN)
            ? RequestFields.numberBeside(
                particulars.imsi, DigitAvps.number(gist.at(Gist.Part.MSISDN, request)))
            : Digits.NONE;
    return true;
  }

  private boolean isRoutedAway(Precedent like, Message request) {
    AgentSettings settings = peers.settings();
    return HssRoutes.find(
            settings, request.applicationId(), like.destinationRealm, particulars.imsi)
        >= 0;
  }

  private void admit(Precedent like, Message request, Arrival arrival) {
    if (doorway.admits(like, subscriber(), request, arrival)) {
      transactions.start(like, gist, request, arrival);
    }
  }

  private long subscriber() {
    return particulars.imsi == Digits.NONE ? particulars.msisdn : particulars.imsi;
  }
}
