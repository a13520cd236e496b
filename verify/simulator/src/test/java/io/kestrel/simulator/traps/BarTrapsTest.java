package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.traffic.BarredPhones;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bars that race with ULRs, at MMEs that the agent must cancel for them. */
class BarTrapsTest {
  private static final int[] PHONES =
      IntStream.range(BarredPhones.FIRST, BarredPhones.FIRST + 100).toArray();

  @ParameterizedTest
  @CsvSource({"false, 0", "false, 1200", "true, 400", "true, 1200"})
  void theRegisteredMmeAloneServesAndNotABarredPhone(boolean featuresInUlr, int delayMillis) {
    tell(s -> {
      var phones =
          new BarredPhones(s.world, s.cluster, s.clients.mmes(), featuresInUlr, delayMillis * MS);
      IntStream.of(PHONES).forEach(phone -> phones.put(phone, false, 0));
      s.run(1000);
      IntStream.of(PHONES).forEach(phone -> phones.register(phone, phone % 3, anyOfThree(s)));
      s.run(3000);
      IntStream.of(PHONES).forEach(phone -> scheduleRaces(s, phones, phone));
      s.run(100_000);

      for (int phone : PHONES) {
        SubscriberState state = phones.read(phone);
        boolean mayBeServed = !state.purged() && (featuresInUlr || !state.subscriber().barred());
        List<String> registered =
            state.servingNode().stream().map(node -> node.host().name()).toList();
        assertThat(state.noticesOwed()).isEmpty();
        assertThat(phones.servers(phone))
            .as("phone %d", phone)
            .allMatch(mme -> mayBeServed && registered.contains(mme));
        if (!state.purged()) {
          assertThat(registered)
              .as("the registration of phone %d", phone)
              .allMatch(mme ->
                  phones.servers(phone).contains(mme) || phones.doubters(phone).contains(mme));
        }
      }
    });
  }

  @Test
  void barsThatWaitedForAnAbsentMmeAreEnforcedOnItsReturn() {
    tell(s -> {
      var phones = new BarredPhones(s.world, s.cluster, s.clients.mmes(), false, 0);
      IntStream.of(PHONES).forEach(phone -> phones.put(phone, false, 0));
      s.run(1000);
      IntStream.of(PHONES).forEach(phone -> phones.register(phone, s.first.number(), phone % 3));
      s.run(3000);
      assertThat(IntStream.of(PHONES)).allMatch(phone -> phones.servers(phone).size() == 1);
      IntStream.of(PHONES).limit(9).forEach(phone -> phones.put(phone, true, 0));
      s.run(6000);
      s.first.port().setAway(true);
      IntStream.of(PHONES).forEach(phone -> phones.put(phone, true, 0));
      s.run(6000);
      s.first.port().setAway(false);
      s.run(5000);
      assertThat(IntStream.of(PHONES)).allMatch(phone -> phones.servers(phone).isEmpty());
    });
  }

  private static void scheduleRaces(Story s, BarredPhones phones, int phone) {
    long nanos = s.world.random().nextLong(1000 * MS);
    boolean barred = false;
    for (int left = s.world.between(2, 6); left > 0; left--) {
      nanos += s.world.random().nextLong(900 * MS);
      int site = anyOfThree(s);
      if (s.world.random().nextBoolean()) {
        barred = !barred;
        boolean bar = barred;
        s.world.after(nanos, () -> phones.put(phone, bar, site));
      } else {
        int mme = anyOfThree(s) > 0 ? phone % 3 : anyOfThree(s);
        s.world.after(nanos, () -> phones.register(phone, mme, site));
      }
    }
  }

  private static int anyOfThree(Story s) {
    return s.world.random().nextInt(3);
  }
}
