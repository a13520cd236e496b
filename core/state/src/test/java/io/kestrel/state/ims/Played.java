package io.kestrel.state.ims;

import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.protocol.UdmRequest;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Each kind of serving node, as a test plays it. Nodes of a kind have the names a, b and c. */
enum Played {
  MME(NoticeApplication.S6A),
  SCSCF(NoticeApplication.CX),
  IP_SM_GW(null),
  AAA_SERVER(NoticeApplication.SWX),
  AMF(NoticeApplication.NUDM),
  SMSF(null);

  private static final long NUMBER = Digits.pack("9981");

  /** That of its notices, if it gets any. */
  final @Nullable NoticeApplication application;

  Played(@Nullable NoticeApplication application) {
    this.application = application;
  }

  static Amf amf(char name) {
    return Amf.of(
        OneUser.IMSI,
        Amf.guami("001", "01", "00000" + name),
        "id-" + name,
        "http://" + name + "/imsi-" + Digits.unpack(OneUser.IMSI));
  }

  Host host(char name) {
    return this == AMF
        ? amf(name).host()
        : new Host(name().toLowerCase(Locale.ROOT) + name, "realm");
  }

  static char nameOf(Host host) {
    return host.name().charAt(host.name().length() - 1);
  }

  /** The requests by which a node takes a subscriber from any other. */
  List<Request.Change> registration(OneUser user, long imsi, char name) {
    Host host = host(name);
    ImsRequest.User named = user.user(imsi);
    long key = named.requestKey();
    var sender = new ServingRequest.Sender(host, key, named.mayBeACopy());
    var sent = new UdmRequest.Sent(key, named.mayBeACopy() ? UdmRequest.Sent.UNKNOWN_AGE : 0);
    return switch (this) {
      case MME ->
          List.of(
              new Request.UpdateLocation(
                  imsi,
                  new ServingNode(host, NUMBER, TariffFeatures.ALL, ServingNode.NO_PLMN),
                  key,
                  OneUser.ROUTE,
                  named.mayBeACopy(),
                  0,
                  Request.UpdateLocation.ATTACH | Request.UpdateLocation.SINGLE));
      case SCSCF -> {
        var scscf = new Scscf("sip:" + name, host);
        yield List.of(
            new ImsRequest.Challenge(named, 0, scscf, named.mayBeACopy(), new byte[0], 0),
            OneUser.sar(user.user(imsi), scscf, ImsRequest.AssignmentType.REGISTRATION, ""));
      }
      case IP_SM_GW -> List.of(new ServingRequest.RegisterGateway(named, sender, NUMBER));
      case AAA_SERVER ->
          List.of(new ServingRequest.AssignAaa(imsi, sender, ServingRequest.AaaStep.TAKE_OVER));
      case AMF ->
          List.of(
              new UdmRequest.RegisterAmf(
                  imsi,
                  amf(name).withDataCallback("http://" + name + "/data/{supi}"),
                  0,
                  0,
                  true,
                  false,
                  sent));
      case SMSF -> List.of(new UdmRequest.RegisterSmsf(imsi, host, NUMBER, sent));
    };
  }

  void register(OneUser user, long imsi, char name) {
    registration(user, imsi, name).forEach(user::succeed);
  }

  Request.Change leaving(OneUser user, char name) {
    ImsRequest.User named = user.user();
    var sender = new ServingRequest.Sender(host(name), named.requestKey(), false);
    var sent = new UdmRequest.Sent(named.requestKey(), 0);
    return switch (this) {
      case MME -> new PeerReport.Purge(OneUser.IMSI, host(name).key());
      case SCSCF ->
          OneUser.sar(
              named,
              new Scscf("sip:" + name, host(name)),
              ImsRequest.AssignmentType.USER_DEREGISTRATION,
              "");
      case IP_SM_GW -> new ServingRequest.RegisterGateway(named, sender, Digits.NONE);
      case AAA_SERVER ->
          new ServingRequest.AssignAaa(OneUser.IMSI, sender, ServingRequest.AaaStep.LEAVE);
      case AMF -> new UdmRequest.PurgeAmf(OneUser.IMSI, amf(name).guami(), sent);
      case SMSF -> new UdmRequest.ReleaseSmsf(OneUser.IMSI, sent);
    };
  }

  /** The node that an answer would name. */
  @Nullable Host named(OneUser user) {
    int row = user.state().subscribers.index.find(OneUser.IMSI);
    return switch (this) {
      case MME -> {
        ServingNode mme = user.state().eps.servingMme(row);
        yield mme == null ? null : mme.host();
      }
      case SCSCF -> {
        Scscf scscf = user.state().ims.table.scscf(row);
        yield scscf == null ? null : scscf.host();
      }
      case IP_SM_GW -> hostOf(user.state().eps.gateways.node(row));
      case AAA_SERVER -> user.state().serving.aaa.serverOf(row);
      case AMF ->
          user.state().serving.udm.read(new UdmRequest.Read(OneUser.IMSI, 0))
                  instanceof ServingAnswer.UdmData data
              ? hostOf(data.amf())
              : hostOf(user.state().serving.amfs.of(row));
      case SMSF -> hostOf(user.state().eps.servingSmsf(row));
    };
  }

  private static @Nullable Host hostOf(@Nullable NodeRegistration node) {
    return node == null || node.purged() ? null : node.host();
  }
}
