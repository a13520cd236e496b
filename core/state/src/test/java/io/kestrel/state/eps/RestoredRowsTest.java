package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;
import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.SECOND;
import static io.kestrel.state.eps.Phones.imsi;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.table.ShardTables;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a restore's writes do to a row that exists already. */
class RestoredRowsTest {
  private static final long NUMBER = Digits.pack("4477");
  private static final ShSubscription WISH = new ShSubscription(SECOND, "tel:+4477", ShSubscription.Data.IMS_USER_STATE, "", ShSubscription.NEVER);

  private final Phones phones = new Phones();

  @Test
  void oneThatIsWrittenTwiceGetsItsMmeThoughItOwesAPnr() {
    restore(WISH);
    restore(WISH);
    assertThat(phones.targets(1)).containsExactly(SECOND);
    phones.call(new Maintenance.Suspect(0, List.of(FIRST)));

    locate(1, FIRST);

    assertThat(phones.route(1)).asString().contains(FIRST.name());
  }

  @Test
  void aFullTableOfMmesRefusesARegistration() {
    phones.call(new Maintenance.Suspect(0, List.of()));
    for (int phone = 0; phone <= ShardTables.MAX_MMES; phone++) {
      phones.add(phone);
      boolean done = locate(phone, new Host("mme" + phone, "realm")).equals(Answer.DONE);

      assertThat(phones.state().eps.registrations.hasMme(imsi(phone))).isEqualTo(done);
    }
  }

  @Test
  void aSubscriptionThatTheBackupLacksEnds() {
    restore(WISH);

    restore();

    assertThat(phones.state().ims.dataOf(0).subscriptions()).isEmpty();
  }

  private Answer locate(int phone, Host mme) {
    return phones.call(new Maintenance.Locate(0, new ServingNode(mme, NUMBER), List.of(imsi(phone))));
  }

  private void restore(ShSubscription... wishes) {
    var row = new Subscriber(imsi(1), NUMBER, new byte[Subscriber.KEYS_BYTES], 0, 0, "default", false, List.of());
    var data = new ImsData(null, Digits.NONE, List.of(), List.of(wishes));
    assertThat(phones.call(new Provision.Put(row.withImsData(data), phones.state().eps.records.version(imsi(1))))).isInstanceOf(Answer.Stored.class);
  }
}
