package io.kestrel.state.ims;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.AssignmentType;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.notice.Owed;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A partition with one VoLTE subscriber, in which time passes only when a test says so. */
final class OneUser {
  static final long IMSI = Digits.pack("001010000000001");
  static final long NUMBER = Digits.pack("4477");
  static final Scscf FIRST = new Scscf("sip:first", new Host("first", "ims"));
  static final Scscf SECOND = new Scscf("sip:second", new Host("second", "ims"));
  static final Host SERVER = new Host("tas", "ims");
  static final String DOCUMENT = "services";
  static final long ROUTE = 2;

  Level level;

  private final PartitionMachine machine = Logged.newMachine();
  private long index;
  private long longAgo;
  private long requests;
  private boolean copy;

  OneUser() {
    this(Level.LATEST);
  }

  OneUser(Level level) {
    this(level, List.of(subscriber(IMSI, NUMBER, 0, false)));
  }

  private OneUser(Level level, List<Subscriber> subscribers) {
    this.level = level;
    putService("aaa://first");
    subscribers.forEach(this::put);
  }

  /** It has the profile, and no subscriber yet. */
  static OneUser empty() {
    return new OneUser(Level.LATEST, List.of());
  }

  static Subscriber subscriber(long imsi, long msisdn, int key, boolean barred) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    keys[0] = (byte) key;
    return new Subscriber(imsi, msisdn, keys, 0, 0, "volte", barred, List.of());
  }

  PartitionState state() {
    return machine.state();
  }

  ImsData data() {
    return state().ims.dataOf(state().subscribers.find(IMSI));
  }

  @Nullable Scscf scscf() {
    return state().ims.table.scscf(state().subscribers.find(IMSI));
  }

  void putService(String chargingAddress) {
    putService(chargingAddress, Attributes.NONE);
  }

  void putService(String chargingAddress, Attributes ofProfile) {
    var service =
        new ImsService(
            "volte",
            new ImsService.Domains("ims", "ims"),
            ImsService.Capabilities.ANY,
            List.of(),
            List.of(),
            List.of(chargingAddress),
            List.of(),
            false);
    var profile =
        new Profile(
            "volte",
            1,
            1,
            0,
            true,
            true,
            0,
            Profile.DEFAULT.apns(),
            ofProfile.with(Attribute.IMS, "volte").with(Attribute.STN_SR, "1"));
    succeed(new Provision.PutProfile(0, List.of(service, profile)));
  }

  Provision.Put putOf(Subscriber wanted) {
    int row = state().subscribers.index.find(wanted.imsi());
    return new Provision.Put(wanted, row < 0 ? 0 : state().subscribers.version(row));
  }

  void put(Subscriber wanted) {
    succeed(putOf(wanted));
  }

  /** The next request has the T flag, and its original has not arrived. */
  OneUser retransmitted() {
    copy = true;
    return this;
  }

  ImsRequest.User user() {
    return user(IMSI);
  }

  ImsRequest.User user(long imsi) {
    var user =
        new ImsRequest.User(imsi, 0, 0, level.atLeast(Level.V8) ? Hashes.mix(++requests) : 0, copy);
    copy = false;
    return user;
  }

  ImsRequest.Challenge mar(Scscf scscf) {
    ImsRequest.User user = user();
    return new ImsRequest.Challenge(user, 0, scscf, user.mayBeACopy(), new byte[0], 0);
  }

  ImsRequest.Assign sar(Scscf scscf, AssignmentType type, String contact) {
    return sar(user(), scscf, type, contact);
  }

  static ImsRequest.Assign sar(
      ImsRequest.User user, Scscf scscf, AssignmentType type, String contact) {
    var restoration =
        new ImsRequest.Restoration(!contact.isEmpty(), false, false, contact.getBytes(UTF_8));
    return new ImsRequest.Assign(
        user,
        0,
        scscf,
        user.mayBeACopy(),
        type,
        type != AssignmentType.RE_REGISTRATION,
        restoration,
        ROUTE);
  }

  /** An empty text deletes. */
  ImsRequest.Update pur(int number, String text) {
    ImsRequest.User user = user();
    return new ImsRequest.Update(user, 1, user.mayBeACopy(), 0, document(DOCUMENT, number, text));
  }

  static RepositoryData document(String name, int number, String text) {
    return text.isEmpty()
        ? RepositoryData.empty(name, number)
        : RepositoryData.of(name, number, "<ServiceData>" + text + "</ServiceData>");
  }

  static ShSubscription wish(String document, long expirySeconds) {
    return new ShSubscription(
        SERVER, "tel:+4477", ShSubscription.Data.REPOSITORY_DATA, document, expirySeconds);
  }

  ImsRequest.Subscribe snr(boolean ends) {
    return new ImsRequest.Subscribe(user(), ends, 0, List.of(wish(DOCUMENT, ShSubscription.NEVER)));
  }

  void register(Scscf scscf) {
    succeed(mar(scscf));
    succeed(sar(scscf, AssignmentType.REGISTRATION, ""));
  }

  List<Owed> owed() {
    return state().notices.of(IMSI);
  }

  List<Notice> notices() {
    return owed().stream().map(state()::notice).toList();
  }

  /** Sends a copy of each notice that has none. */
  void send() {
    var claims = new Settlement(0);
    owed().forEach(owed -> claims.claims.add(new Settlement.Claim(IMSI, owed.id(), ROUTE)));
    apply(new Command.Settle(0, claims));
  }

  /** The same, and has them all answered so. Their time is then up. */
  void answer(CopyOutcome outcome) {
    answerAtOnce(outcome);
    waitLong();
  }

  void answerAtOnce(CopyOutcome outcome) {
    answer(_ -> outcome);
  }

  void answer(Function<Owed, CopyOutcome> outcomes) {
    send();
    var ends = new Settlement(0);
    for (Owed owed : owed()) {
      if (outcomes.apply(owed) != CopyOutcome.UNANSWERED) {
        ends.addEnd(owed.id(), outcomes.apply(owed));
      }
    }
    apply(new Command.Settle(0, ends));
  }

  /** All entries so far become quiet, and older than any retransmission. */
  void waitLong() {
    longAgo = index;
    apply(new Command.Settle(0, new Settlement(0)));
  }

  /** Logs a call that throws, and its verdict, which needs level 10. Returns the call's index. */
  long setAside(Request.Change request) {
    var faulty = new Command.Call(0, request);
    var verdict = new Command.SetAside(index + 1, index + 2, Digits.NONE);
    machine.setAside(verdict, faulty);
    apply(faulty);
    level = Level.V10;
    apply(verdict);
    return verdict.index();
  }

  /** Replaces the state by its own snapshot. */
  void reload() {
    Snapshots.copy(machine, machine);
  }

  void succeed(Request.Change request) {
    Answer answer = call(request);
    assertThat(
            answer instanceof Answer.Ims ims
                ? ims.outcome().isFailure()
                : answer instanceof Answer.Refused)
        .as("%s", answer)
        .isFalse();
  }

  Answer call(Request.Change request) {
    return apply(new Command.Call(0, request));
  }

  Answer apply(Command command) {
    byte[] entry = Logged.proposal(command, level);
    new EntryTimes(
            index, false, longAgo, longAgo, command instanceof Command.Bury ? longAgo : 0, 0b111)
        .writeInto(entry, 0);
    return machine.apply(++index, new Decoder(entry));
  }
}
