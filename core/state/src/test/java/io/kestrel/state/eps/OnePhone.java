package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.notice.Owed;
import java.util.Arrays;
import java.util.List;

/** A partition with one subscriber, in which time passes only when a test says so. */
final class OnePhone {
  static final long IMSI = Digits.pack("001010000000001");
  static final long NUMBER = Digits.pack("4477");
  static final Host FIRST = new Host("mme1", "realm");
  static final Host SECOND = new Host("mme2", "realm");
  static final ServiceCentre CENTRE = new ServiceCentre(new Host("smsc", "realm"), NUMBER);

  private final PartitionMachine machine = Logged.newMachine();
  Level level;
  private long index;
  private long longAgo;

  OnePhone() {
    this(Level.LATEST);
  }

  OnePhone(Level level) {
    this.level = level;
    call(new Provision.PutProfile(0, Profile.DEFAULT));
    put(NUMBER, 0);
  }

  PartitionState state() {
    return machine.state();
  }

  /** All entries so far become older than any retransmission. */
  void waitLong() {
    longAgo = index;
  }

  void put(long msisdn, int key) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    Arrays.fill(keys, (byte) key);
    var wanted = new Subscriber(IMSI, msisdn, keys, 0, 0, Profile.DEFAULT.name(), false, List.of());
    assertThat(call(new Provision.Put(wanted, state().eps.records.version(IMSI))))
        .isInstanceOf(Answer.Stored.class);
  }

  void delete() {
    assertThat(call(new Provision.Delete(IMSI, state().eps.records.version(IMSI))))
        .isEqualTo(Answer.DONE);
  }

  Request.UpdateLocation ulr(Host mme) {
    return new Request.UpdateLocation(
        IMSI, new ServingNode(mme, NUMBER), Hashes.mix(++index), 2, false, 0, 0);
  }

  void register(Host mme) {
    assertThat(call(ulr(mme))).isEqualTo(Answer.DONE);
  }

  void report(ServiceCentre centre, PeerReport.DeliveryCause cause) {
    assertThat(report(centre, cause, false, PeerReport.ReportDelivery.NO_MME))
        .isEqualTo(new Answer.Reported(NUMBER, null));
  }

  /** By IMSI. */
  Answer report(
      ServiceCentre centre, PeerReport.DeliveryCause cause, boolean singleAttempt, long mmeKey) {
    return call(
        new PeerReport.ReportDelivery(
            IMSI, Digits.NONE, centre, cause, singleAttempt, Absence.UNEXPLAINED, mmeKey));
  }

  Answer route() {
    return state()
        .eps
        .messageWaiting
        .route(new Request.RouteSms(IMSI, Digits.NONE, List.of(), false));
  }

  List<Owed> owed() {
    return state().notices.of(IMSI);
  }

  /** Has each notice that is owed claimed, if it waits, and its copy accepted. */
  void acceptNotices() {
    var claims = new Settlement(0);
    owed().forEach(owed -> claims.claims.add(new Settlement.Claim(IMSI, owed.id(), 2)));
    apply(new Command.Settle(0, claims));
    var ends = new Settlement(0);
    owed().forEach(owed -> ends.addEnd(owed.id(), CopyOutcome.ACCEPTED));
    apply(new Command.Settle(0, ends));
  }

  /** Replaces the state by its own snapshot. */
  void reload() {
    Snapshots.copy(machine, machine);
  }

  Answer call(Request.Change request) {
    return apply(new Command.Call(0, request));
  }

  /** For a request that arrived after an earlier entry. */
  Answer call(Request.Change request, long arrivalIndex) {
    return apply(new Command.Call(0, request), arrivalIndex);
  }

  long index() {
    return index;
  }

  Answer apply(Command command) {
    return apply(command, index);
  }

  private Answer apply(Command command, long arrivalIndex) {
    byte[] entry = Logged.proposal(command, level);
    new EntryTimes(arrivalIndex, false, longAgo, longAgo).writeInto(entry, 0);
    return machine.apply(++index, new Decoder(entry));
  }
}
