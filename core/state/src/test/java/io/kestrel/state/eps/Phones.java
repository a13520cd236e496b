package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.Restores;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.notice.Owed;
import java.util.List;

/** A partition with numbered subscribers, in which time passes only when a test says so. */
final class Phones {
  static final Host FIRST = new Host("mme1", "epc.mnc001.mcc001.3gppnetwork.org");
  static final Host SECOND = new Host("mme2", "realm");

  /** Whether entries are written as release 0.6.0 wrote them. */
  boolean earlierRelease;

  Level level = Level.LATEST;

  final PartitionMachine machine = Logged.newMachine();
  private long index;
  private long longAgo;
  private long stalledIndex = Long.MAX_VALUE;
  private long arrivalIndex = Long.MAX_VALUE;

  static long imsi(int phone) {
    return Digits.pack("001010000000000") + phone;
  }

  PartitionState state() {
    return machine.state();
  }

  long index() {
    return index;
  }

  void putProfile(String name, long rate, boolean roaming, boolean sms) {
    var profile = new Profile(name, rate, rate, 0, roaming, sms, 0, Profile.DEFAULT.apns());
    assertThat(call(new Provision.PutProfile(0, profile))).isEqualTo(Answer.DONE);
  }

  void add(int phone) {
    put(phone, Profile.DEFAULT.name(), false);
  }

  void bar(int phone) {
    put(phone, Profile.DEFAULT.name(), true);
  }

  void put(int phone, String profile, boolean barred) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    var wanted = new Subscriber(imsi(phone), Digits.NONE, keys, 0, 0, profile, barred, List.of());
    assertThat(call(new Provision.Put(wanted, state().eps.records.version(imsi(phone)))))
        .isInstanceOf(Answer.Stored.class);
  }

  void delete(int phone) {
    assertThat(call(new Provision.Delete(imsi(phone), state().eps.records.version(imsi(phone)))))
        .isEqualTo(Answer.DONE);
  }

  void register(int phone, Host host, int flags) {
    registerAtOnce(phone, host, flags);
    longAgo = index;
  }

  /** The same, after which no time passes. */
  void registerAtOnce(int phone, Host host, int flags) {
    var mme = new ServingNode(host, Digits.pack("4477"));
    var ulr = new Request.UpdateLocation(imsi(phone), mme, Hashes.mix(index), 2, false, 0, flags);
    assertThat(call(ulr)).isEqualTo(Answer.DONE);
  }

  Answer route(int phone) {
    return state()
        .eps
        .messageWaiting
        .route(new Request.RouteSms(imsi(phone), Digits.NONE, List.of(), false));
  }

  List<Owed> owed(int phone) {
    return state().notices.of(imsi(phone));
  }

  List<Notice> notices(int phone) {
    return owed(phone).stream().map(state().eps.records::notice).toList();
  }

  List<Host> targets(int phone) {
    return owed(phone).stream().map(Owed::target).toList();
  }

  /** Sends a copy of each notice that has none. */
  void send(int phone) {
    var claims = new Settlement(0);
    owed(phone).forEach(owed -> claims.claims.add(new Settlement.Claim(owed.imsi(), owed.id(), 2)));
    apply(new Command.Settle(0, claims));
  }

  /** The same, and ends them all so. */
  void answer(int phone, CopyOutcome outcome) {
    send(phone);
    var ends = new Settlement(0);
    if (outcome == CopyOutcome.UNANSWERED) {
      longAgo = index;
    } else {
      owed(phone).forEach(owed -> ends.addEnd(owed.id(), outcome));
    }
    apply(new Command.Settle(0, ends));
  }

  /** All further requests have arrived by now, and are held up inside the HSS. */
  void stall() {
    stalledIndex = index;
    arriveNow();
  }

  /** The same, but so briefly that none is stale. */
  void arriveNow() {
    arrivalIndex = index;
  }

  void coverWaiver() {
    apply(new Command.CoverWaiver(state().epochs.coveredWaiver + 2));
  }

  void sweep() {
    apply(new Command.Sweep());
  }

  /** Replaces the state by its own snapshot. */
  void reload() {
    Snapshots.copy(machine, machine);
  }

  /** A new partition with the rows and the debts of this one's backup. */
  Phones restored() {
    var heir = new Phones();
    Restores.changesFor(state()).forEach(heir::call);
    return heir;
  }

  Answer call(Request.Change request) {
    return apply(new Command.Call(0, request));
  }

  Answer apply(Command command) {
    byte[] entry = Logged.proposal(command, level);
    new EntryTimes(Math.min(index, arrivalIndex), stalledIndex <= index, longAgo, longAgo)
        .writeInto(entry, 0);
    if (earlierRelease) {
      entry = Logged.earlierEntry(index, false, true, command);
    }
    return machine.apply(++index, new Decoder(entry));
  }
}
