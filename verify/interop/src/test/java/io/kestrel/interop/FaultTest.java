package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.tbcd;
import static io.kestrel.interop.rig.Request.ulr;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.Avps;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.RawPeer;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.lab.LabShape;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What MMEs and SMS centres see while processes die, freeze and lose their disks. */
@Needs(ERLANG)
class FaultTest extends LabTest {
  private static final int PHONES = 12;

  @AfterEach
  void repair() throws Exception {
    lab.repair();
  }

  @Test
  void whatIsOwedOutlivesEveryNode() throws Exception {
    Phone moved = lab.provision();
    Phone barred = lab.provision();
    Phone deleted = lab.provision();
    Phone awaited = lab.provision();
    OtpPeer away = peer("owed", "a");
    for (Phone phone : List.of(moved, barred, deleted)) {
      away.get(ulr(phone).enforcingBars());
    }
    assertThat(away.ask(srr(awaited)).result()).isEqualTo("E5550");
    away.close();

    OtpPeer other = peer("owed-other", "b");
    for (Phone phone : List.of(moved, awaited)) {
      other.get(ulr(phone));
    }
    lab.admin("c", "PATCH", barred.path(), "barred: true");
    lab.admin("c", "DELETE", deleted.path(), "");
    for (String site : LabShape.SITES) {
      lab.lab().processes().kill(lab.named(site + "-node1"));
    }
    lab.repair();

    OtpPeer back = peer("owed", "c");
    assertThat(back.await("CLR", about(moved)).number("Cancellation-Type")).isZero();
    assertThat(back.await("CLR", about(deleted)).number("Cancellation-Type")).isEqualTo(2);
    assertThat(back.await("IDR", about(barred)).number("Subscription-Data/Subscriber-Status"))
        .isEqualTo(1);
    assertThat(hex(back.await("ALR").hex("User-Identifier/MSISDN")))
        .isEqualTo(tbcd(awaited.msisdn()));
    assertThat(other.history()).isEmpty();
  }

  @Test
  void aCancelIsDroppedOnceThePhoneIsBack() throws Exception {
    Phone phone = lab.provision();
    OtpPeer first = peer("stale", "a");
    first.get(ulr(phone));
    first.close();
    OtpPeer second = peer("stale-other", "b");
    second.get(ulr(phone));

    // A cancel may cross the ULR. None may follow the ULA.
    OtpPeer back = peer("stale", "c");
    back.get(ulr(phone));
    List<String> beforeTheAnswer = back.history();
    second.await("CLR");
    Thread.sleep(1500);
    assertThat(back.history()).isEqualTo(beforeTheAnswer);
    assertThat(second.get(srr(phone)).text("Serving-Node/MME-Name")).isEqualTo(back.host());
  }

  @Test
  void theRememberedHssNameOutlivesItsSite() throws Exception {
    List<Phone> phones = phones();
    OtpPeer before = peer("pinned", "a");
    String name = before.get(air(phones.getFirst(), 1)).text("Origin-Host");
    lab.lab().processes().kill(lab.named("a"));
    OtpPeer after = peer("pinned", "b");
    for (Phone phone : phones) {
      assertThat(after.get(ulr(phone).with("Destination-Host", name)).text("Origin-Host"))
          .isEqualTo(name);
    }
  }

  @Test
  void knownSubscribersAreNeverUnknown() throws Exception {
    List<Phone> phones = phones();
    OtpPeer mme = peer("known", "c");
    for (Phone phone : phones) {
      mme.get(ulr(phone));
    }
    var faults =
        new FutureTask<>(() -> {
          lab.lab().network().split(List.of(List.of("c"), List.of("a", "b")));
          Thread.sleep(1000);
          lab.lab().processes().wipe(lab.named("c-node1"));
          lab.lab().processes().start(lab.named("c-node1"));
          Thread.sleep(1500);
          lab.repair();
          return true;
        });
    Thread.ofPlatform().start(faults);
    Set<String> results = new HashSet<>();
    for (int i = 0; !faults.isDone(); i++) {
      Phone phone = phones.get(i % PHONES);
      List.of(air(phone, 1), ulr(phone), srr(phone)).parallelStream()
          .map(request -> mme.askOnce(request).result())
          .forEachOrdered(results::add);
    }
    faults.get();
    assertThat(results).contains("E4181").isSubsetOf("2001", "3002", "3004", "E4181");
    for (Phone phone : phones) {
      mme.get(air(phone, 1));
      mme.get(srr(phone));
    }
  }

  @Test
  void aSiteThatIsAloneGivesEachPeerItsOwnBusyCode() throws Exception {
    Phone phone = lab.provision();
    OtpPeer usual = peer("alone", "c");
    OtpPeer gentle = peer("gentle", "c");
    gentle.get(ulr(phone));
    lab.lab().network().split(List.of(List.of("c"), List.of("a", "b")));
    assertThat(gentle.askOnce(ulr(phone)).result()).as("in doubt").isEqualTo("5012");
    TestLab.await("the site to notice", () -> usual.askOnce(ulr(phone)).result().equals("3004"));
    assertThat(gentle.askOnce(ulr(phone)).result()).as("busy").isEqualTo("5012");
    gentle.get(air(phone, 1));
  }

  @Test
  void trafficGoesRoundAFrozenNode() throws Exception {
    List<Phone> phones = phones();
    OtpPeer mme = peer("frozen-node", "b");
    lab.lab().processes().pause(lab.named("b-node1"));
    for (Phone phone : phones) {
      assertThat(mme.get(air(phone, 1)).has("Authentication-Info")).isTrue();
      assertThat(mme.get(ulr(phone)).has("Subscription-Data")).isTrue();
    }
  }

  @Test
  void anMmeThatStopsReadingIsHeldBackAndHarmsNobody() throws Exception {
    Phone phone = lab.provision();
    Phone flooded = lab.provision();
    RawPeer deaf = rawPeer("deaf", "a");
    // One for each of the agent's threads.
    List<OtpPeer> others = List.of(peer("hearing-1", "a"), peer("hearing-2", "a"));
    AtomicLong written = new AtomicLong();
    var flood =
        new FutureTask<>(() -> {
          while (true) {
            deaf.write(deaf.air(flooded).end().toBytes());
            written.incrementAndGet();
          }
        });
    Thread.ofPlatform().daemon().start(flood);
    TestLab.await(
        "the agent to stop taking its requests",
        () -> {
          long before = written.get();
          LockSupport.parkNanos(500_000_000);
          return before > 0 && written.get() == before;
        });
    for (OtpPeer mme : others) {
      assertThat(mme.get(air(phone, 1)).has("Authentication-Info")).isTrue();
      assertThat(mme.get(ulr(lab.provision())).has("Subscription-Data")).isTrue();
    }
  }

  private static Predicate<Avps> about(Phone phone) {
    return request -> request.text("User-Name").equals(phone.imsi());
  }

  /** Enough to have some that each site owns. */
  private static List<Phone> phones() throws Exception {
    List<Phone> phones = new ArrayList<>();
    while (phones.size() < PHONES) {
      phones.add(lab.provision());
    }
    return phones;
  }
}
