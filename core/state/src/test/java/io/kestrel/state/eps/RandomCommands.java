package io.kestrel.state.eps;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.protocol.TokenList;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.protocol.Visit;
import io.kestrel.protocol.WriteDate;
import io.kestrel.raft.Overlap;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.notice.Owed;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commands of every kind, on so few subscribers, numbers and peers that they keep meeting. */
final class RandomCommands {
  static final List<Long> NUMBERS = fourFrom("447700900001");
  private static final List<Host> MMES = hosts("mme1", "mme2", "MME2", "mme3", "mme4");
  private static final List<Host> CENTRES = hosts("smsc1", "smsc2", "smsc3");
  private static final List<Host> SCSCFS = hosts("a.scscf1", "b.scscf1", "c.scscf1", "a.scscf2");
  private static final List<String> PROFILES = List.of("default", "gold", "iot");

  private final SplittableRandom random;
  private final PartitionState state;
  private boolean dwellsOnIms;
  private List<Long> imsis = fourFrom("001010000000001");

  /** The state supplies the versions and ids without which most commands would be refused. */
  RandomCommands(SplittableRandom random, PartitionState state) {
    this.random = random;
    this.state = state;
  }

  /** From now on, most commands are of the IMS, whose deep states an even mix seldom reaches. */
  void dwellOnIms() {
    dwellsOnIms = true;
  }

  List<Long> imsis() {
    return imsis;
  }

  void turnToOtherImsis() {
    imsis = fourFrom("001010000000101");
  }

  Command next() {
    if (favoursIms()) {
      // An RTR that is owed holds its S-CSCF back.
      return state.notices.size() > 0 && random.nextBoolean()
          ? new Command.Settle(site(), settlement())
          : new Command.Call(site(), random.nextInt(12) == 0 ? put(imsi()) : ofIms(imsi()));
    }
    return switch (random.nextInt(20)) {
      case 0, 1, 2 -> new Command.Settle(site(), settlement());
      case 3 -> {
        Request.UpdateLocation ulr = ulr();
        yield new Command.Register(site(), ulr, ulr.connection());
      }
      case 4 -> random.nextBoolean() ? new Command.Overtaken(site(), ulr()) : new Command.Sweep();
      case 5 -> rarely() ? ofALane() : new Command.Sweep();
      case 6 -> new Command.Call(site(), random.nextBoolean() ? stepOfASwap() : change());
      default -> new Command.Call(site(), change());
    };
  }

  private Provision.Swap stepOfASwap() {
    List<SwapIntent> open = List.copyOf(state.eps.intents.open());
    if (open.isEmpty()) {
      long from = imsi();
      long to = imsi();
      var intent =
          new SwapIntent(from, state.eps.records.version(from), to, state.eps.records.version(to));
      return new Provision.Swap(intent, SwapIntent.Step.OPEN, false, null, 0, WriteDate.PROMPT);
    }
    SwapIntent.Step step = oneOf(List.of(SwapIntent.Step.values()));
    Answer.Given given =
        step == SwapIntent.Step.TAKE
            ? new Answer.Given(put(imsi()).subscriber().withImsData(ImsData.NONE), 1, List.of())
            : null;
    return new Provision.Swap(oneOf(open), step, rarely(), given, 1, WriteDate.PROMPT);
  }

  private Command ofALane() {
    return switch (random.nextInt(state.level().atLeast(Level.V9) ? 14 : 11)) {
      case 13 -> new Command.Bury(imsis);
      case 12 -> new Command.Call(site(), new Maintenance.Compare(0));
      case 11 -> new Command.Call(site(), new Maintenance.Rebuild(0, site()));
      case 10 -> new Command.Call(site(), new Maintenance.ReplaceTokens(tokens()));
      case 9 -> new Command.Disown(site(), random.nextInt(100), random.nextInt(10_000));
      case 8 -> new Command.Call(site(), new Request.NoteDenial(imsi(), oneOf(MMES), visit()));
      case 6 -> new Command.CoverWaiver(state.epochs.coveredWaiver + random.nextInt(2));
      case 7 ->
          new Command.Call(
              site(), new Maintenance.EndDoubt(0, state.numbers.doubt() - random.nextInt(2)));
      case 0 -> new Command.RaiseOffset(imsi(), random.nextLong(1L << 30));
      case 1 -> new Command.Walk(imsi(), 1, random.nextInt(3));
      case 2 -> new Command.ReportEpoch(site(), state.epochs.epoch() + 1, random.nextInt(3));
      case 3 ->
          new Command.RecoverLane(site(), 0, random.nextInt(3), random.nextInt(1, 9), overlap());
      case 4 -> new Command.BeginMove(site());
      default -> new Command.EndMove(site());
    };
  }

  private TokenList tokens() {
    var token =
        new AccessToken(
            "crm",
            "hash" + random.nextInt(),
            oneOf(List.of(AccessToken.Role.values())),
            List.of(ImsiRange.of("00101", "00101")),
            random.nextLong(),
            "admin");
    return new TokenList(state.tokens().version() + random.nextInt(3), List.of(token));
  }

  private Overlap overlap() {
    return new Overlap(random.longs(3, 0, 4).boxed().toList(), random.nextBoolean());
  }

  private Request.Change ofIms(long imsi) {
    var user =
        new ImsRequest.User(
            imsi, 0, 0, (long) random.nextInt(favoursIms() ? 1 << 20 : 20) << 40, rarely());
    Host host = oneOf(SCSCFS);
    var scscf = new Scscf("sip:" + host.name().substring("a.".length()), host);
    var restoration =
        new ImsRequest.Restoration(
            random.nextBoolean(), rarely(), hinders(), new byte[random.nextInt(3) * 50]);
    var sender = new ServingRequest.Sender(host, user.requestKey(), user.mayBeACopy());
    return switch (random.nextInt(19)) {
      case 15, 16 ->
          new ServingRequest.RegisterGateway(user, sender, rarely() ? Digits.NONE : oneOf(NUMBERS));
      case 17, 18 ->
          new ServingRequest.AssignAaa(
              imsi, sender, oneOf(List.of(ServingRequest.AaaStep.values())), gatewayOrNone());
      case 8 -> new ImsRequest.Reassign(new ImsRequest.Locate(user, false));
      case 9 -> new ImsRequest.SetStnSr(user, rarely(), oneOf(NUMBERS));
      case 10, 11 ->
          new ImsRequest.Update(user, host.key(), rarely(), random.nextInt(9), document());
      case 12, 13 ->
          new ImsRequest.Subscribe(user, rarely(), random.nextInt(9), List.of(subscription()));
      case 0, 14 -> {
        var domains = new ImsService.Domains("ims", random.nextBoolean() ? "numbers" : "ims");
        var service =
            new ImsService(
                "volte",
                domains,
                ImsService.Capabilities.ANY,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                random.nextBoolean());
        Profile profile = profile();
        yield new Provision.PutProfile(
            0,
            List.of(
                service,
                profile.with(profile.apns(), profile.attributes().with(Attribute.IMS, "volte"))));
      }
      case 1 -> new ImsRequest.Unassign(imsi, host.key());
      case 2, 3 ->
          new ImsRequest.Challenge(
              user, 0, scscf, rarely(), new byte[0], rarely() ? random.nextLong(1L << 30) : 0);
      case 4, 5 ->
          new ImsRequest.Assign(
              user,
              0,
              scscf,
              rarely(),
              ImsRequest.AssignmentType.REGISTRATION,
              rarely(),
              restoration,
              random.nextInt(4));
      default ->
          new ImsRequest.Assign(
              user,
              0,
              scscf,
              rarely(),
              oneOf(List.of(ImsRequest.AssignmentType.values())),
              rarely(),
              restoration,
              2);
    };
  }

  private ServingRequest.NodeChange of5g(long imsi) {
    var sent =
        new UdmRequest.Sent(
            Hashes.mix(random.nextInt(20)), rarely() ? UdmRequest.Sent.UNKNOWN_AGE : 0);
    String callback = "http://amf" + random.nextInt(3) + (rarely() ? "/opaque" : "/{supi}");
    var amf =
        Amf.of(imsi, "amf-00101-00000" + random.nextInt(3), "id" + random.nextInt(4), callback);
    return switch (random.nextInt(9)) {
      case 0 -> new UdmRequest.PurgeAmf(imsi, amf.guami(), sent);
      case 1 -> new UdmRequest.Subscribe(imsi, amf.instanceId(), callback + "/data", sent);
      case 2, 3 -> new UdmRequest.RegisterSmsf(imsi, oneOf(SCSCFS), oneOf(NUMBERS), sent);
      case 4 ->
          sent.requestKey() % 3 == 0
              ? new UdmRequest.Review(imsi)
              : new UdmRequest.ReleaseSmsf(imsi, sent);
      case 5 ->
          new UdmRequest.StoreGateway(
              imsi, new PdnGateway("apn1", 0, List.of(), oneOf(SCSCFS), ""), sent);
      default ->
          new UdmRequest.RegisterAmf(
              imsi, amf, rarely() ? (int) Digits.pack("20801") : 0, 0, rarely(), rarely(), sent);
    };
  }

  private RepositoryData document() {
    String indication = oneOf(List.of("one", "two"));
    String data =
        "<ServiceData>" + random.ints(random.nextInt(30)).boxed().toList() + "</ServiceData>";
    return rarely()
        ? RepositoryData.empty(indication, 1)
        : RepositoryData.of(indication, random.nextInt(2), data);
  }

  private ShSubscription subscription() {
    ShSubscription.Data data = oneOf(List.of(ShSubscription.Data.values()));
    return new ShSubscription(
        oneOf(hosts("as1", "as2")),
        "tel:+",
        data,
        data == ShSubscription.Data.REPOSITORY_DATA ? "one" : "",
        rarely() ? 5 : ShSubscription.NEVER);
  }

  private Request.Change change() {
    long imsi = imsi();
    if (hasTariffs() && rarely()) {
      return random.nextInt(3) == 0 ? of5g(imsi) : ofIms(imsi);
    }
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> ulr();
      case 3, 4, 5, 6 -> report();
      case 7 -> new Request.Retransmitted(report());
      case 8, 9 ->
          new Request.RouteSms(imsi, Digits.NONE, List.of(centre()), rarely(), true, rarely());
      case 10, 11 -> put(imsi);
      case 12 ->
          new Provision.Delete(
              imsi,
              state.eps.records.version(imsi),
              rarely() ? random.nextInt(1 << 20) : Provision.Delete.NO_SEQ);
      case 13 ->
          hasTariffs() && random.nextBoolean()
              ? ofTheCatalogue()
              : new Provision.Disown(imsi, oneOf(NUMBERS));
      default -> rareChange(imsi);
    };
  }

  private Provision.Put put(long imsi) {
    return new Provision.Put(
        subscriber(imsi)
            .withImsData(
                hasTariffs() && rarely()
                    ? new ImsData(
                        null,
                        oneOf(NUMBERS),
                        List.of(document()),
                        List.of(subscription()),
                        oneOf(List.of(ImsData.Extent.values())))
                    : null),
        state.eps.records.version(imsi),
        random.nextInt(4) == 0,
        new WriteDate(rarely() ? random.nextInt(600) : Long.MAX_VALUE, random.nextInt(3)));
  }

  private Request.Change rareChange(long imsi) {
    return switch (random.nextInt(16)) {
      case 0 -> new Request.EnforceBar(imsi, oneOf(MMES).key());
      case 1 ->
          state.level().atLeast(Level.V8)
              ? routed(imsi)
              : new Request.RegisteredElsewhere(imsi, oneOf(MMES).key(), random.nextBoolean());
      case 2 -> new Provision.ClaimNumber(oneOf(NUMBERS), imsi, random.nextInt(4));
      case 3 -> new Provision.DeleteProfile(0, oneOf(PROFILES), random.nextBoolean());
      case 4 ->
          state.level().atLeast(Level.V8) && rarely()
              ? new Maintenance.Renew(imsi, debt())
              : new Maintenance.Cancel(imsi, random.nextBoolean() ? List.of() : someOf(MMES));
      case 5 -> new Maintenance.Forget(0, oneOf(rarely() ? CENTRES : MMES).key());
      case 6 -> new Maintenance.Suspect(0, someOf(MMES), ranges());
      case 7 ->
          state.level().atLeast(Level.V8) && rarely()
              ? new Maintenance.ChangeHome(
                  0, someOf(List.of(Digits.pack("20801"), Digits.pack("21407"))))
              : new Maintenance.EndSuspicion(0);
      case 8 -> new Maintenance.Release(0, ranges(), ranges());
      case 9 -> new Maintenance.ShareHsses(someOf(hosts("old1", "old2")));
      case 10 -> new Maintenance.Drain(0, site(), random.nextBoolean());
      case 11 -> new Maintenance.EndSurcharge(0);
      case 14 ->
          !state.level().atLeast(Level.V8)
              ? new Provision.PutProfile(0, profile())
              : rarely()
                  ? state.level().atLeast(Level.V9) && random.nextBoolean()
                      ? new Maintenance.NoteLedger(0, random.nextInt(3), !rarely())
                      : new Maintenance.EndCover(0, random.nextInt(3))
                  : rarely()
                      ? new Maintenance.AnnounceSurcharge(
                          0, Surcharge.NONE.plus(random.nextInt(3)), random.nextInt(3))
                      : new Maintenance.Cover(
                          0, random.nextInt(1, 3), new FeedPosition(1, random.nextInt(600)));
      case 13 ->
          hasTariffs()
              ? new Maintenance.Locate(
                  0, new ServingNode(oneOf(MMES), oneOf(NUMBERS)), List.of(imsi))
              : new Provision.PutProfile(0, profile());
      case 12 ->
          new Maintenance.RaiseSurcharge(
              0, Surcharge.NONE.plus(random.nextLong(1L << 28)), random.nextBoolean());
      default -> new Provision.PutProfile(0, profile());
    };
  }

  private Request.Change ofTheCatalogue() {
    Item item =
        oneOf(
            List.of(
                new CatalogueApn(
                    new Apn(
                        random.nextInt(1, 5), "corp", random.nextInt(5), 9, 8, false, true, 1, 1)),
                new Agreement(
                    "eu",
                    random.nextBoolean(),
                    List.of(
                        some(Map.of(Attribute.PLMNS, "20801", Attribute.ALLOWED_APNS, "apn1"))))));
    return rarely()
        ? new Provision.DeleteProfile(0, item.ref(), random.nextBoolean())
        : new Provision.PutProfile(0, List.of(item, profile()));
  }

  private boolean hasTariffs() {
    return state.level().atLeast(Level.V7);
  }

  private Attributes some(Map<Attribute, String> values) {
    Attributes some = new Attributes(values);
    for (Attribute each : some.values().keySet()) {
      some = hasTariffs() && hinders() ? some : some.without(each);
    }
    return some;
  }

  Request.UpdateLocation ulr() {
    var mme = new ServingNode(oneOf(MMES), rarely() ? Digits.NONE : NUMBERS.getFirst());
    int flags = rarely() ? random.nextInt(1 << 12) : Request.UpdateLocation.SINGLE;
    if (hasTariffs() && rarely()) {
      mme =
          mme.host()
              .asMme(
                  mme.smsNumber(), random.nextInt(TariffFeatures.ALL), (int) Digits.pack("20801"));
      flags |= Request.UpdateLocation.ROAMING;
    }
    return new Request.UpdateLocation(
        imsi(),
        mme,
        Hashes.mix(random.nextLong(1, 200)),
        route(),
        rarely(),
        rarely() ? 1 : 0,
        flags,
        random.nextLong(3),
        visit());
  }

  private long visit() {
    return Visit.of(random.nextLong(1_000_000), 100_101, 1004);
  }

  private @Nullable PdnGateway gatewayOrNone() {
    return random.nextInt(3) > 0
        ? null
        : new PdnGateway("", 1, List.of(), rarely() ? null : oneOf(SCSCFS), "");
  }

  private PeerReport report() {
    long mme = oneOf(MMES).key();
    return switch (random.nextInt(5)) {
      case 0 -> new PeerReport.Purge(imsi(), mme);
      case 1 ->
          new PeerReport.Notify(
              imsi(),
              mme,
              random.nextBoolean(),
              rarely(),
              rarely(),
              "",
              0,
              random.nextInt(3),
              gatewayOrNone(),
              oneOf(List.of(Srvcc.values())));
      default ->
          new PeerReport.ReportDelivery(
              imsi(),
              Digits.NONE,
              centre(),
              oneOf(List.of(PeerReport.DeliveryCause.values())),
              rarely(),
              Absence.UNEXPLAINED,
              random.nextBoolean() ? mme : PeerReport.ReportDelivery.NO_MME,
              oneOf(List.of(PeerReport.Paths.values())));
    };
  }

  private Settlement settlement() {
    var batch = new Settlement(0);
    List<Owed> all = state.notices.saved.all().toList();
    for (Owed notice : favoursIms() ? all : someOf(all)) {
      if (state.notices.isWaiting(state.notices.find(notice.imsi(), notice.id())) && !rarely()) {
        batch.claims.add(new Settlement.Claim(notice.imsi(), notice.id(), route()));
      } else {
        batch.addEnd(
            notice.id(),
            favoursIms() ? CopyOutcome.ACCEPTED : oneOf(List.of(CopyOutcome.values())));
      }
    }
    return batch;
  }

  private Subscriber subscriber(long imsi) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    Arrays.fill(keys, (byte) (hinders() ? 1 : 0));
    return new Subscriber(
        imsi,
        hinders() ? Digits.NONE : steadyForIms(NUMBERS),
        keys,
        0,
        rarely() ? random.nextLong(1L << 30) : 0,
        steadyForIms(PROFILES),
        hinders(),
        rarely() ? List.of(new StaticAddress("apn1", "10.0.0.1")) : List.of(),
        some(Map.of(Attribute.ROAMING, "eu", Attribute.EXTRA_APNS, "corp", Attribute.UPLINK, "5")));
  }

  private Profile profile() {
    List<Apn> apns =
        someOf(List.of(1, 2, 3)).stream()
            .map(id -> new Apn(id, "apn" + id, 2, 9, 8, false, true, 1000, 1000))
            .toList();
    return new Profile(
        steadyForIms(PROFILES),
        1000,
        1000,
        rarely() ? 1 : 0,
        !rarely(),
        !rarely(),
        0,
        apns,
        some(
            Map.of(
                Attribute.ROAMING,
                "eu",
                Attribute.EXTRA_APNS,
                "corp",
                Attribute.EDRX,
                "nb-iot=1")));
  }

  private List<ImsiRange> ranges() {
    return someOf(imsis).stream().map(imsi -> new ImsiRange(imsi, imsi + 1)).toList();
  }

  private ServiceCentre centre() {
    return new ServiceCentre(oneOf(CENTRES), oneOf(NUMBERS.subList(0, 2)));
  }

  private long imsi() {
    return steadyForIms(imsis);
  }

  /** The IMS forgets a subscriber whose number or service changes. */
  private <T> T steadyForIms(List<T> choices) {
    return favoursIms() ? choices.getFirst() : oneOf(choices);
  }

  /** For a rare choice that would have the IMS refuse its requests. */
  private boolean hinders() {
    return rarely() && !favoursIms();
  }

  private boolean favoursIms() {
    return dwellsOnIms && !rarely();
  }

  private int site() {
    return random.nextInt(3);
  }

  private long route() {
    return random.nextLong(2, 6);
  }

  private boolean rarely() {
    return random.nextInt(6) == 0;
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private <T> List<T> someOf(List<T> choices) {
    return choices.stream().filter(_ -> random.nextBoolean()).toList();
  }

  private static List<Long> fourFrom(String first) {
    return LongStream.range(0, 4).map(step -> Digits.pack(first) + step).boxed().toList();
  }

  private static List<Host> hosts(String... names) {
    return Stream.of(names).map(name -> new Host(name, "realm")).toList();
  }

  private Debt debt() {
    Debt.Cause cause = oneOf(List.copyOf(EnumSet.complementOf(EnumSet.of(Debt.Cause.CUT_OFF))));
    return cause == Debt.Cause.NEW_DATA
        ? Debt.ofPnr(
            new ShSubscription(oneOf(CENTRES), "tel:+1", ShSubscription.Data.SCSCF_NAME, "", 0),
            rarely() ? Digits.pack("4477") : Debt.PRESENT_NUMBER)
        : new Debt(oneOf(MMES), cause, new ImsService.Domains("ims", "ims"));
  }

  private Request.Change routed(long imsi) {
    if (random.nextBoolean()) {
      return new Request.RoutedUlr(
          imsi,
          oneOf(MMES),
          random.nextInt(3),
          random.nextInt(3),
          oneOf(List.of(Request.RoutedUlr.Timing.values())));
    }
    boolean byNumber = random.nextBoolean();
    return new Request.RoutedWait(
        byNumber ? oneOf(NUMBERS) : imsi,
        byNumber,
        new ServiceCentre(oneOf(MMES), oneOf(NUMBERS)),
        random.nextBoolean());
  }
}
