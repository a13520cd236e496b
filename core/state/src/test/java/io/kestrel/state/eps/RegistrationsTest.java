package io.kestrel.state.eps;

import static io.kestrel.protocol.Request.UpdateLocation.KEEPS_SMS;
import static io.kestrel.state.eps.OnePhone.FIRST;
import static io.kestrel.state.eps.OnePhone.IMSI;
import static io.kestrel.state.eps.OnePhone.NUMBER;
import static io.kestrel.state.eps.OnePhone.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Command;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.table.EarlierRequests;
import io.kestrel.state.table.SubscriberTable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which ULRs and MMEs count as the same. */
class RegistrationsTest {
  private final OnePhone phone = new OnePhone();

  @Test
  void aCopyOfTheStandingUlrSucceedsAfterOneThatItOvertook() {
    Request.UpdateLocation overtaken = phone.ulr(FIRST);
    Request.UpdateLocation standing = phone.ulr(SECOND);
    phone.call(standing);
    assertThat(phone.apply(new Command.Overtaken(0, overtaken))).isEqualTo(Answer.DONE);
    assertThat(phone.call(standing)).isEqualTo(Answer.DONE);
    assertThat(phone.call(overtaken)).isEqualTo(Refusal.OLD_COPY.answer());
  }

  @Test
  void aCopyOfTheStandingUlrUndoesNoNorThatCameBetween() {
    var ulr = new Request.UpdateLocation(IMSI, new ServingNode(FIRST, NUMBER), -7, 2, false, 0, 0);
    var srr = new Request.RouteSms(IMSI, Digits.NONE, List.of(), false);
    phone.call(ulr);
    assertThat(phone.state().eps.messageWaiting.route(srr)).isInstanceOf(Answer.SmsRoute.class);
    phone.call(new PeerReport.Notify(IMSI, FIRST.key(), false, false, true, "", 0));

    assertThat(phone.call(ulr)).isEqualTo(Answer.DONE);

    assertThat(phone.state().eps.messageWaiting.route(srr)).isInstanceOf(Answer.Absent.class);
  }

  /** The copy has waited, so it counts as having arrived after its first attempt. */
  @Test
  void aCopyOfTheStandingUlrOvertakesNoNewerOneHoweverManyItOvertook() {
    Request.UpdateLocation standing = phone.ulr(SECOND);
    phone.call(standing);
    IntStream.range(0, 3).forEach(_ -> phone.apply(new Command.Overtaken(0, phone.ulr(FIRST))));
    var newer = phone.state().eps.overtakings.watch(phone.ulr(FIRST));
    assertThat(phone.call(standing)).isEqualTo(Answer.DONE);
    assertThat(newer.hasFired()).isFalse();
  }

  /** As after a jump of a clock, the copy seems to have only just arrived. */
  @Test
  void aCopyIsKnownAfterItsRowHasForgottenIt() {
    Request.UpdateLocation first = phone.ulr(FIRST);
    phone.call(first);
    IntStream.range(0, EarlierRequests.CAPACITY).forEach(_ -> phone.register(SECOND));
    phone.reload();
    assertThat(phone.call(first)).isEqualTo(Refusal.OLD_COPY.answer());
  }

  @Test
  void aUlrIsRefusedAsOvertakenOnlyOnceACopyCannotBeRuledOut() {
    phone.register(SECOND);
    long arrival = phone.index();
    IntStream.range(0, 10).forEach(_ -> phone.register(SECOND));
    assertThat(phone.call(phone.ulr(FIRST), arrival)).isEqualTo(Answer.DONE);
    IntStream.range(0, EarlierRequests.CAPACITY).forEach(_ -> phone.register(SECOND));
    phone.reload();
    assertThat(phone.call(phone.ulr(FIRST), arrival)).isEqualTo(Refusal.STRAGGLER.answer());
  }

  @Test
  void anAttemptThatComesAfterItsRepeatWasDeniedTakesNoEffect() {
    Request.UpdateLocation late = phone.ulr(FIRST);
    phone.delete();
    assertThat(phone.call(late.repeated())).isEqualTo(Refusal.USER_UNKNOWN.answer());
    phone.put(NUMBER, 0);
    phone.reload();
    assertThat(phone.call(late)).isEqualTo(Refusal.OLD_COPY.answer());
    assertThat(phone.route()).isInstanceOf(Answer.Absent.class);
  }

  @Test
  void aRepeatIsNotDeniedIfItsFirstAttemptTookEffect() {
    Request.UpdateLocation early = phone.ulr(FIRST);
    phone.call(early);
    phone.delete();
    assertThat(phone.call(early.repeated())).isEqualTo(Refusal.OLD_COPY.answer());
  }

  /** The ULA whose cancel was forgotten may still be on its way, so no later cancel is final. */
  @Test
  void aSnapshotKeepsTheLastUlaOfAForgottenNotice() {
    phone.register(FIRST);
    phone.register(SECOND);
    phone.call(new Maintenance.Forget(0, FIRST.key()));
    phone.reload();
    phone.register(FIRST);
    SubscriberTable table = phone.state().subscribers;
    assertThat(Carrier.route(table.carrier(table.find(IMSI)))).isEqualTo(Carrier.ANY_ROUTE);
  }

  @Test
  void theCaseOfAnMmesNameDoesNotEndItsRegistrationForSms() {
    phone.register(new Host("MME1", "realm"));
    var silent = new ServingNode(FIRST, Digits.NONE);
    phone.call(new Request.UpdateLocation(IMSI, silent, -1, 2, false, 0, KEEPS_SMS));
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
  }
}
