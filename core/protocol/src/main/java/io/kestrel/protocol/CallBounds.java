package io.kestrel.protocol;

import static io.kestrel.protocol.Request.Authenticate.MAX_VECTORS;

import io.kestrel.aka.HomeKey;
import io.kestrel.aka.Sqn;
import io.kestrel.aka.Vector;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.MalformedException;
import java.net.InetAddress;

/**
 * The limits of a call. An agent sends none that is beyond them, and a node refuses one before it
 * can reach a table or the log. An entry that stopped one replica would stop all three, and again
 * at each start.
 */
public final class CallBounds {
  private static final int MAX_NAME = 255;

  private CallBounds() {}

  public static boolean hold(Request request) {
    try {
      check(request);
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  /** Throws {@link MalformedException}, which closes the caller's trunk. */
  public static void check(Request request) {
    if (request instanceof Request.Keyed keyed) {
      digits(keyed.key());
    }
    // No default: a new request must say what its bounds are.
    switch (request) {
      case Request.Authenticate air -> {
        air(
            air.hostKey(),
            air.eutranVectors(),
            air.utranVectors(),
            air.abroad(),
            air.sendersNetwork());
        if (air.eap() != null) {
          within(
              "a name",
              air.eap().accessNetwork().length(),
              0,
              ServingRequest.Eap.MAX_ACCESS_NETWORK);
        }
        int length = air.resynchronisation().length;
        require("an AUTS", length == 0 || length == Vector.RESYNCHRONISATION_BYTES);
      }
      case Reveal suci -> within("a SUCI", suci.output().length, 1, HomeKey.MAX_OUTPUT_BYTES);
      case Request.UpdateLocation ulr -> digits(ulr.mme().smsNumber());
      case Request.HeldUp held -> {
        within("an age", held.ageNanos(), 0, Long.MAX_VALUE / 2);
        check(held.update());
      }
      case PeerReport.Purge pur -> within("an age", pur.ageNanos(), 0, Long.MAX_VALUE / 2);
      case Request.Retransmitted copy -> {
        within("an age", copy.heldUpNanos(), 0, Long.MAX_VALUE / 2);
        check(copy.original());
      }
      case Request.RouteSms srr -> {
        within("a count of centres", srr.waitingCentre().size(), 0, 1);
        srr.waitingCentre().forEach(centre -> digits(centre.address()));
      }
      case PeerReport.ReportDelivery rdr -> digits(rdr.centre().address());
      case Maintenance.BackedUp report ->
          within("an age", report.ageNanos(), 0, Long.MAX_VALUE / 2);
      case Maintenance.Cover report ->
          require("a follower", report.follower() > 0 && report.stored().isSound());
      case Request.RoutedWait wait -> {
        digits(wait.key());
        digits(wait.centre().address());
      }
      case Maintenance.ChangeHome change -> change.plmns().forEach(CallBounds::digits);
      case Maintenance.Renew renew -> {
        require("a cause", renew.debt().cause() != Debt.Cause.CUT_OFF);
        digits(renew.debt().formerNumber());
        if (renew.debt().subscription() != null) {
          subscription(renew.debt().subscription());
        }
      }
      case Maintenance.Locate locate -> {
        digits(locate.mme().smsNumber());
        digits(locate.homePlmn());
        locate.imsis().forEach(CallBounds::digits);
      }
      case Provision.DateWrite date -> within("an age", date.ageNanos(), 0, Long.MAX_VALUE / 2);
      case Feed.Read read -> require("a position", read.from().isSound());
      case Provision.Search search -> {
        within("a row", search.fromRow(), 0, Integer.MAX_VALUE);
        digits(search.filter().imsiPrefix());
        digits(search.filter().numberPrefix());
      }
      case ImsRequest.Challenge mar -> {
        int length = mar.resynchronisation().length;
        require("an AUTS", length == 0 || length == Vector.RESYNCHRONISATION_BYTES);
        require("a SEQ", mar.leastSeq() == 0);
        within("a name", mar.scscf().name().length(), 1, ImsRequest.MAX_TEXT);
      }
      case ImsRequest.Assign sar -> {
        within("a name", sar.scscf().name().length(), 1, ImsRequest.MAX_TEXT);
        within(
            "restoration data",
            sar.restoration().info().length,
            0,
            ImsRequest.Restoration.MAX_BYTES);
      }
      case ImsRequest.Update pur -> document(pur.document());
      case ImsRequest.SetStnSr pur -> require("an STN-SR", ImsData.isStnSr(pur.stnSr()));
      case ImsRequest.Subscribe snr -> snr.subscriptions().forEach(CallBounds::subscription);
      case Provision.Swap swap -> {
        digits(swap.intent().oldImsi());
        digits(swap.intent().newImsi());
        require("a service", (swap.given() != null) == (swap.step() == SwapIntent.Step.TAKE));
        if (swap.given() != null) {
          require("a SIM", swap.given().version() > 0 && swap.given().sim().imsData() != null);
          subscriber(swap.given().sim());
        }
      }
      case ServingRequest.RegisterGateway pur -> digits(pur.number());
      case ServingRequest.AssignAaa sar ->
          require("a gateway", sar.gateway() == null || sar.gateway().isSound());
      case UdmRequest udm -> udm(udm);
      case PeerReport.Notify nor ->
          require("a gateway", nor.gateway() == null || nor.gateway().isSound());
      case Provision.Put put -> subscriber(put.subscriber());
      case Provision.Delete delete ->
          within("a SEQ", delete.usedSeq(), Provision.Delete.NO_SEQ, Sqn.MAX_SEQ);
      case Maintenance.Drain drain -> within("a site", drain.site(), 0, Endpoint.SITES - 1);
      case Maintenance.Rebuild order -> within("a site", order.site(), 0, Endpoint.SITES - 1);
      case Maintenance.Suspend order -> within("a site", order.site(), 0, Endpoint.SITES - 1);
      case Maintenance.Waive waive -> within("a site", waive.site(), 0, Endpoint.SITES - 1);
      case Maintenance.RaiseSurcharge raise -> surcharge(raise.least());
      case Maintenance.AnnounceSurcharge raise -> surcharge(raise.least());
      case Maintenance.ReplaceTokens replace ->
          within("a count of tokens", replace.next().tokens().size(), 0, AccessToken.MAX_TOKENS);
      case Request.EnforceBar _,
          Request.NoteDenial _,
          Request.RegisteredElsewhere _,
          Request.RoutedUlr _,
          Request.FindNumber _,
          ServingRequest.Locate _,
          ImsRequest.Query _,
          ImsRequest.Reassign _,
          ImsRequest.Unassign _,
          Provision.ClaimNumber _,
          Provision.Disown _,
          Provision.Get _,
          Provision.PutProfile _,
          Provision.DeleteProfile _,
          Provision.GetItems _,
          Provision.Scan _,
          Feed.Watch _,
          Provision.Announce _,
          Provision.GetSwapSteps _,
          Provision.GetKeptSteps _,
          Maintenance.GetStatus _,
          Maintenance.DrainNode _,
          Maintenance.Compare _,
          Maintenance.Forget _,
          Maintenance.Cancel _,
          Maintenance.Suspect _,
          Maintenance.Release _,
          Maintenance.ShareHsses _,
          Maintenance.EndSuspicion _,
          Maintenance.GetMmes _,
          Maintenance.GetCancels _,
          Maintenance.GetTokens _,
          Maintenance.EndSurcharge _,
          Maintenance.EndDoubt _,
          Maintenance.EndCover _,
          Maintenance.NoteLedger _,
          Maintenance.SetAside _,
          Maintenance.Resume _,
          Maintenance.GetSurcharge _ -> {}
    }
  }

  public static void check(AirCall air) {
    if (air.isPlain()) {
      digits(air.imsi);
      air(air.hostKey, air.eutranVectors, air.utranVectors, air.abroad, air.sendersNetwork);
    } else {
      check(air.toRequest());
    }
  }

  public static void check(UlrCall ulr) {
    digits(ulr.imsi);
    digits(ulr.mme.smsNumber());
  }

  public static void check(NumberCall number) {
    digits(number.msisdn);
  }

  public static void check(SrrCall srr) {
    digits(srr.imsi);
    digits(srr.waitingCentre == null ? Digits.NONE : srr.waitingCentre.address());
  }

  private static void air(long hostKey, int eutran, int utran, int abroad, int sendersNetwork) {
    within("a count of vectors", eutran, 0, MAX_VECTORS);
    within("a count of vectors", utran, eutran > 0 ? 0 : 1, MAX_VECTORS);
    require("a host's key", hostKey != 0);
    require(
        "one vector for 5G",
        hostKey != Request.Authenticate.FIVE_G_HOST || (eutran == 1 && utran == 0));
    digits(abroad);
    digits(sendersNetwork);
  }

  private static void udm(UdmRequest request) {
    if (request instanceof UdmRequest.Write write) {
      within("an age", write.sent().ageNanos(), 0, UdmRequest.Sent.UNKNOWN_AGE);
    }
    switch (request) {
      case UdmRequest.RegisterAmf put -> {
        require("an AMF", put.amf().isSound());
        digits(put.abroad());
      }
      case UdmRequest.PurgeAmf purge -> within("a name", purge.guami().length(), 1, MAX_NAME);
      case UdmRequest.Subscribe post -> {
        within("a name", post.instanceId().length(), 1, MAX_NAME);
        require("a callback", Amf.isWord(post.callback(), Amf.MAX_CALLBACK));
      }
      case UdmRequest.RegisterSmsf put -> {
        require("a name", Amf.isWord(put.smsf().name(), MAX_NAME));
        require("a realm", Amf.isWord(put.smsf().realm(), MAX_NAME));
        digits(put.number());
      }
      case UdmRequest.StoreGateway put -> {
        Host host = put.gateway().host();
        require("a gateway", put.gateway().isSound() && put.gateway().contextId() == 0);
        require(
            "a name",
            host == null
                || (Amf.isWord(host.name(), MAX_NAME) && Amf.isWord(host.realm(), MAX_NAME)));
      }
      case UdmRequest.Read read ->
          within("a network", read.abroad(), UdmRequest.Read.AS_REGISTERED, Integer.MAX_VALUE);
      case UdmRequest.ReleaseSmsf _, UdmRequest.Review _ -> {}
    }
  }

  private static void node(NodeRegistration node) {
    digits(node.number());
    if (node.kind() == NodeRegistration.Kind.AMF) {
      require("an AMF", Amf.of(node.host()).isSound());
      within("a network", node.number(), 0, Integer.MAX_VALUE);
    }
  }

  private static void surcharge(Surcharge least) {
    within("a surcharge", least.totalSeqs(), 0, Sqn.MAX_SEQ);
    within("a surcharge", least.seqs(), 0, least.totalSeqs());
  }

  private static void document(RepositoryData document) {
    require("a service indication", RepositoryData.isIndication(document.serviceIndication()));
    within("a document", document.plainBytes(), 0, RepositoryData.MAX_BYTES);
    within("a document", document.deflated().length, 0, 2L * document.plainBytes());
  }

  private static void subscription(ShSubscription wish) {
    within("an identity", wish.publicIdentity().length(), 1, ImsRequest.MAX_TEXT);
    require(
        "a service indication",
        wish.data() == ShSubscription.Data.REPOSITORY_DATA
            ? RepositoryData.isIndication(wish.serviceIndication())
            : wish.serviceIndication().isEmpty());
  }

  private static void subscriber(Subscriber subscriber) {
    ImsData ims = subscriber.imsData();
    if (ims != null) {
      require("an STN-SR", ImsData.isStnSr(ims.stnSr()));
      require("repository data", RepositoryData.fit(ims.documents()));
      ims.documents().forEach(CallBounds::document);
      ims.nodes().forEach(CallBounds::node);
      ims.subscriptions().forEach(CallBounds::subscription);
    }
    digits(subscriber.msisdn());
    // A record may lie past the range, as after a restore's jump, but no sum may overflow.
    within("a SEQ", subscriber.seq(), 0, 2 * Sqn.MAX_SEQ);
    for (StaticAddress fixed : subscriber.staticAddresses()) {
      try {
        var _ = InetAddress.ofLiteral(fixed.address());
      } catch (IllegalArgumentException _) {
        require("a static address", false);
      }
    }
  }

  /** A table would cut a wider number, and so keep one subscriber in another's name. */
  private static void digits(long packed) {
    within("a number", packed, 0, (1L << Digits.BITS) - 1);
  }

  private static void within(String what, long value, long least, long most) {
    require(what, value >= least && value <= most);
  }

  private static void require(String what, boolean holds) {
    if (!holds) {
      throw new MalformedException("a call has " + what + " that is out of range");
    }
  }
}
