package io.kestrel.state.ims;

import static io.kestrel.state.ims.OneUser.IMSI;
import static io.kestrel.state.ims.OneUser.NUMBER;
import static io.kestrel.state.ims.OneUser.subscriber;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsRequest.AssignmentType;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Scscf;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.state.entry.Command;
import io.kestrel.state.notice.Owed;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Plays every event with every kind of serving node. */
class NodeTableTest {
  /**
   * Node a serves the subscriber, and node c another one. A cell has the node that answers then
   * name, or a dash, and what is owed: xa tells node a to drop the phone, and pa pushes a change.
   */
  private static final String TABLE =
      """
      event                               | MME     | SCSCF   | IP_SM_GW | AAA_SERVER | AMF     | SMSF
      move                                | b xa    | b xa    | b        | b xa       | b xa    | b
      leaving                             | -       | -       | -        | -          | -       | -
      leaving of a former node            | b       | b       | b        | b          | b       | b
      repeat after a move                 | b       | b       | b        | b          | b       | b
      repeat after four moves             | b       | b       | b        | b          | b       | b
      late copy after a move              | b       | b       | b        | b          | b       | b
      late copy after its leaving         | -       | -       | -        | -          | -       | -
      bar                                 | a pa    | - xa    | -        | - xa       | - xa    | -
      new keys                            | - xa    | - xa    | -        | - xa       | - xa    | -
      new number                          | a pa    | - xa    | -        | a pa       | a pa    | a
      swap                                | - xa    | - xa    | -        | - xa       | - xa    | -
      deletion                            | - xa    | - xa    | -        | - xa       | - xa    | -
      cancel                              | - xa    | a       | a        | a          | - xa    | a
      edit                                | a pa    | a pa    | a        | a pa       | a pa    | a
      edit, carried and undone            | a pa    | a pa    | a        | a pa       | a pa    | a
      no 5G or Wi-Fi                      | a pa    | a       | a        | - xa       | - xa    | -
      undone deletion                     | -       | -       | -        | -          | -       | -
      folder                              | a       | a       | a        | a pa       | a pa    | a
      folder, bar                         | - xa xc | - xa xc | -        | - xa xc    | - xa xc | -
      file                                | -       | a       | -        | - pa       | - pa    | -
      file, move                          | b       | b xa    | b        | b xa       | b xa    | b
      file, a stranger's leaving          | -       | a       | -        | -          | -       | -
      file, new keys                      | - xa xc | - xa xc | -        | - xa xc    | - xa xc | -
      lost, no 5G or Wi-Fi                | -       | -       | -        | - xc       | - xc    | -
      lost, no roaming                    | -       | -       | -        | - xc       | -       | -
      lost, deletion                      | - xa xc | - xc    | -        | - xc       | - xc    | -
      lost, deletion, new node            | - xb    | -       | -        | - xb       | - xb    | -
      waiver, bar                         | - xa xc | - xa xc | -        | - xa xc    | - xa xc | -
      waiver, move, bar                   | b pb    | - xb xc | -        | - xb       | - xb    | -
      waiver, finish, bar                 | a pa    | - xa    | -        | - xa       | - xa    | -
      migration, bar, Reset               | - xa xc | -       | -        | - xc       | - xc    | -
      migration, Reset, new keys          | - xa xc | - xc    | -        | - xc       | - xc    | -
      migration, ULR, bar, Reset          | b       | -       | -        | - xc       | - xc    | -
      migration, ULR, keys, Reset         | -       | -       | -        | - xc       | - xc    | -
      migration, no 5G, Reset             | -       | -       | -        | - xc       | - xc    | -
      migration, ULR, bar, backup, Reset  | -       | -       | -        | - xc       | - xc    | -
      migration, ULR, keys, backup, Reset | -       | -       | -        | - xc       | - xc    | -
      ULR at another HSS                  | -       | a       | a        | a          | -       | -
      rollback                            | -       | a       | -        | -          | -       | -
      rollback, move                      | b xa    | b xa    | b        | b xa       | b xa    | b
      rollback, new keys                  | - xa xc | - xa xc | -        | - xa xc    | - xa xc | -
      copied bar that holds               | - xa xc | - xa    | -        | - xa xc    | - xa xc | -
      copied bar and its lifting          | -       | - xa    | -        | -          | -       | -
      unheard bar, lifted there           | -       | - xa    | -        | -          | -       | -
      unheard keys, copy                  | - xa xc | - xa    | -        | - xa xc    | - xa xc | -
      going back, copied keys             | -       | - xa    | -        | -          | -       | -
      forget                              | a       | a       | -        | -          | -       | -
      refusing node, bar lifted           | a pa    | a       | a        | a          | a       | a
      busy node, new keys                 | - xa    | - xa    | -        | - xa       | - xa    | -
      dead node, move, new keys           | b xa    | b xa    | b        | b xa       | b xa    | b
      """;

  private static final long OTHER = IMSI + 1;
  private static final List<ImsiRange> RANGE =
      List.of(ImsiRange.of("001010000000001", "001010000000001"));

  private OneUser user = new OneUser();
  private Played kind = Played.MME;

  static Stream<Arguments> cells() {
    List<List<String>> rows =
        TABLE
            .lines()
            .map(line -> Stream.of(line.split("\\|", -1)).map(String::strip).toList())
            .toList();
    return rows.stream()
        .skip(1)
        .flatMap(row ->
            Stream.of(Played.values())
                .map(kind ->
                    Arguments.of(
                        row.getFirst(), kind, row.get(rows.getFirst().indexOf(kind.name())))));
  }

  @Test
  void everyKindIsPlayed() {
    assertThat(Stream.of(Played.values()).map(Played::name))
        .containsAll(Stream.of(NodeRegistration.Kind.values()).map(Enum::name).toList());
  }

  @ParameterizedTest(name = "{0}: {1}")
  @MethodSource("cells")
  void cell(String event, Played played, String expected) {
    kind = played;
    registerOther();
    if (!event.startsWith("migration")) {
      kind.register(user, IMSI, 'a');
    }
    settle();
    play(event);
    user.reload();
    assertThat(outcome()).isEqualTo(expected);
  }

  private void play(String event) {
    switch (event) {
      case "move" -> kind.register(user, IMSI, 'b');
      case "leaving" -> user.succeed(kind.leaving(user, 'a'));
      case "leaving of a former node" -> {
        moveTo('b');
        user.call(kind.leaving(user, 'a'));
      }
      case "repeat after a move", "repeat after four moves" -> {
        List<Request.Change> original = kind.registration(user, IMSI, 'a');
        original.forEach(user::succeed);
        int moves = event.contains("four") ? 4 : 1;
        for (int move = 0; move < moves; move++) {
          moveTo('b');
        }
        user.reload();
        original.forEach(user::call);
      }
      case "late copy after a move" -> {
        moveTo('b');
        user.call(kind.registration(user.retransmitted(), IMSI, 'a').getFirst());
      }
      case "late copy after its leaving" -> {
        user.succeed(kind.leaving(user, 'a'));
        user.waitLong();
        user.succeed(kind.leaving(user, 'a'));
        user.call(kind.registration(user.retransmitted(), IMSI, 'a').getFirst());
      }
      case "bar" -> user.put(subscriber(IMSI, NUMBER, 0, true));
      case "new keys", "keys" -> user.put(subscriber(IMSI, NUMBER, 1, false));
      case "new number" -> user.put(subscriber(IMSI, NUMBER + 1, 0, false));
      case "swap" ->
          user.put(subscriber(IMSI, NUMBER, 0, false).becoming(SimStatus.SWAPPING, IMSI + 2));
      case "deletion" ->
          user.call(new Provision.Delete(IMSI, user.state().subscribers.versionOf(IMSI)));
      case "cancel" -> user.succeed(new Maintenance.Cancel(IMSI));
      case "edit" ->
          edit(
              "aaa://second",
              Attributes.NONE
                  .with(Attribute.UE_USAGE_TYPE, "5")
                  .with(Attribute.CHARGING_CHARACTERISTICS, "0800"));
      case "edit, carried and undone" -> {
        play("edit");
        user.answer(CopyOutcome.REFUSED);
        user.putService(
            "aaa://third", Attributes.NONE.with(Attribute.CHARGING_CHARACTERISTICS, "0400"));
        settle();
        play("edit");
      }
      case "no roaming" -> {
        Profile roams = user.state().eps.profileOf(user.state().subscribers.find(IMSI));
        user.succeed(
            new Provision.PutProfile(
                0,
                new Profile(
                    roams.name(), 1, 1, 0, false, true, 0, roams.apns(), roams.attributes())));
        sweep();
      }
      case "ULR" -> Played.MME.register(user, IMSI, 'b');
      case "a stranger's leaving" ->
          user.call(
              kind == Played.SCSCF
                  ? user.sar(
                      new Scscf("sip:b", kind.host('b')), AssignmentType.TIMEOUT_DEREGISTRATION, "")
                  : kind.leaving(user, 'b'));
      case "going back" -> user.succeed(new Maintenance.Release(0, RANGE, RANGE));
      case "copied keys" -> {
        copy(1, false);
        reset(RANGE);
      }
      case "copied bar that holds", "copied bar and its lifting" -> {
        play("going back");
        copy(0, true);
        copy(0, event.endsWith("holds"));
        reset(RANGE);
      }
      case "unheard bar, lifted there", "unheard keys, copy" -> {
        int key = event.contains("keys") ? 1 : 0;
        user.put(subscriber(IMSI, NUMBER, key, key == 0));
        play("going back");
        copy(key, false);
        reset(RANGE);
      }
      case "no 5G" -> {
        Profile whole = user.state().eps.profileOf(user.state().subscribers.find(IMSI));
        Attributes denials =
            Attributes.NONE.with(Attribute.DENY_5G, "true").with(Attribute.DENY_WIFI, "true");
        user.succeed(
            new Provision.PutProfile(
                0, new Profile("lte", 1, 1, 0, true, true, 0, whole.apns(), denials)));
        user.put(new Subscriber(IMSI, NUMBER, new byte[0], 0, 0, "lte", false, List.of()));
      }
      case "no 5G or Wi-Fi" ->
          edit(
              "aaa://first",
              Attributes.NONE.with(Attribute.DENY_5G, "true").with(Attribute.DENY_WIFI, "true"));
      case "undone deletion" -> {
        Subscriber saved = saved();
        play("deletion");
        settle();
        user.put(saved);
      }
      case "folder" -> {
        var mme = user.state().eps.servingMme(user.state().subscribers.find(IMSI));
        restore(saved());
        if (mme != null) {
          user.succeed(new Maintenance.Locate(0, mme, List.of(IMSI)));
        }
      }
      case "file" -> {
        Subscriber saved = saved();
        restore(
            saved.imsData() == null
                ? saved
                : saved.withImsData(saved.imsData().withDoubtedNodes()));
      }
      case "backup" -> {
        Answer.Page page = page();
        restore(saved(), OneUser.empty());
        for (Uncancelled owed : page.uncancelled()) {
          if (owed.debt().cause().isOfUnseen()) {
            user.succeed(new Maintenance.Renew(IMSI, owed.debt()));
          }
        }
      }
      case "lost" -> restore(subscriber(IMSI, NUMBER, 0, false));
      case "new node" -> {
        user.succeed(new Maintenance.Suspect(0, List.of(Played.MME.host('b'))));
        kind.register(user, OTHER, 'b');
      }
      case "waiver" -> {
        user.apply(new Command.CoverWaiver(user.state().epochs.coveredWaiver + 2));
        reset(List.of());
      }
      case "finish" -> user.succeed(new Maintenance.EndSuspicion(0));
      case "migration" -> copy(0, false);

      case "Reset" -> reset(RANGE);
      case "ULR at another HSS" ->
          user.succeed(new Request.RegisteredElsewhere(IMSI, Played.MME.host('b').key()));
      case "rollback" -> {
        user.succeed(new Maintenance.Release(0, RANGE, RANGE));
        reset(RANGE);
      }
      case "forget" -> user.succeed(new Maintenance.Forget(0, kind.host('a').key()));
      case "refusing node, bar lifted" -> {
        play("bar");
        user.put(subscriber(IMSI, NUMBER, 0, false));
        for (int copy = 0; copy < 3; copy++) {
          user.answer(CopyOutcome.REFUSED);
        }
        kind.register(user, IMSI, 'a');
      }
      case "busy node, new keys" -> {
        play("new keys");
        for (int copy = 0; copy < 5; copy++) {
          user.answer(CopyOutcome.BUSY);
        }
        if (kind.application != null) {
          kind.registration(user, IMSI, 'a').forEach(user::call);
        }
      }
      case "dead node, move, new keys" -> {
        kind.register(user, IMSI, 'b');
        user.put(subscriber(IMSI, NUMBER, 1, false));
        for (int copy = 0; copy < 2; copy++) {
          user.answer(owed ->
              Played.nameOf(owed.target()) == 'a' ? CopyOutcome.UNWRITTEN : CopyOutcome.ACCEPTED);
          user.waitLong();
        }
        kind.register(user, IMSI, 'b');
      }
      default -> {
        int comma = event.lastIndexOf(", ");
        play(event.substring(0, comma));
        settle();
        play(event.substring(comma + 2));
      }
    }
  }

  private String outcome() {
    Host named = kind.named(user);
    return Stream.concat(
            Stream.of(named == null ? "-" : String.valueOf(Played.nameOf(named))),
            user.owed().stream()
                .filter(owed -> owed.kind().application == kind.application)
                .map(owed -> (isPush(owed.kind()) ? "p" : "x") + Played.nameOf(owed.target()))
                .sorted())
        .collect(Collectors.joining(" "));
  }

  private static boolean isPush(Owed.Kind notice) {
    return notice == Owed.Kind.UPDATE || (notice.isRtrOrPpr() && !notice.isRtr());
  }

  private void copy(int key, boolean barred) {
    user.succeed(
        new Provision.Put(
            subscriber(IMSI, NUMBER, key, barred), user.state().subscribers.versionOf(IMSI), true));
  }

  private void registerOther() {
    user.put(subscriber(OTHER, NUMBER + 7, 0, false));
    kind.register(user, OTHER, 'c');
  }

  private void moveTo(char name) {
    kind.register(user, IMSI, name);
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    // Only its repeat is left, which would hide a notice that the late request causes.
    user.owed().forEach(owed -> user.state().notices.remove(owed.imsi(), owed.id()));
  }

  private void edit(String chargingAddress, Attributes ofProfile) {
    user.putService(chargingAddress, ofProfile);
    sweep();
  }

  private Subscriber saved() {
    return page().subscribers().getFirst().subscriber();
  }

  private Answer.Page page() {
    return user.state().eps.records.scan(new Provision.Scan(0, 0, 1, true, true), _ -> 0);
  }

  /** Into a new cluster. */
  private void restore(Subscriber saved) {
    restore(saved, new OneUser());
  }

  private void restore(Subscriber saved, OneUser cluster) {
    user = cluster;
    user.put(saved);
    reset(List.of());
    registerOther();
    sweep();
  }

  private void reset(List<ImsiRange> ranges) {
    user.succeed(
        new Maintenance.Suspect(0, List.of(Played.MME.host('a'), Played.MME.host('c')), ranges));
  }

  private void sweep() {
    while (user.state().isSweeping()) {
      user.apply(new Command.Sweep());
    }
  }

  private void settle() {
    user.answer(CopyOutcome.ACCEPTED);
    user.answer(CopyOutcome.ACCEPTED);
    assertThat(user.owed()).isEmpty();
  }
}
