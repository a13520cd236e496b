package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EntriesTest {
  private static final Host HOST = new Host("m", "r");
  private static final ServiceCentre CENTRE = new ServiceCentre(HOST, 3);
  private static final List<Request.Change> ONE_OF_EACH =
      List.of(
          new Request.UpdateLocation(1, new ServingNode(HOST, 2), 3, 4, true, 5, 6),
          new Request.RouteSms(1, 2, List.of(CENTRE), true),
          new Request.EnforceBar(1, 2),
          new Request.Retransmitted(new PeerReport.Purge(1, 2)),
          new PeerReport.Notify(1, 2, true, false, true, "ims", 3),
          new PeerReport.ReportDelivery(1, 2, CENTRE, PeerReport.DeliveryCause.ABSENT, true, 4),
          new Provision.ClaimNumber(1, 2, 3),
          new Provision.Disown(1, 2),
          new Provision.Put(
              new Subscriber(
                  11, 2, new byte[] {3}, 4, 5, "p", true, List.of(new StaticAddress("a", "::1"))),
              6),
          new Provision.Delete(1, 2),
          new Provision.PutProfile(1, Profile.DEFAULT),
          new Provision.DeleteProfile(1, "p"),
          new Maintenance.Drain(1, 2, true),
          new Maintenance.Forget(1, 2),
          new Maintenance.Cancel(1),
          new Maintenance.Suspect(1, List.of(HOST)),
          new Maintenance.EndSuspicion(1));

  @ParameterizedTest
  @EnumSource(names = {"V6", "V7", "V8"})
  void everyChangeComesBackFromTheLogAsItCameFromTheLink(Level level) {
    List<Request.Change> changes = new ArrayList<>(ONE_OF_EACH);
    changes.add(new Maintenance.RaiseSurcharge(1, new Surcharge(2, 3), true));
    changes.add(new Maintenance.EndSurcharge(1));
    changes.add(new Request.UpdateLocation(1, new ServingNode(HOST, 2), 3, 4, true, 5, 0x1ff));
    changes.add(new Provision.DeleteProfile(1, "p", true));
    changes.add(new Maintenance.Cancel(1, List.of(HOST)));
    changes.add(new Provision.Delete(1, 2, 3));
    List<ImsiRange> ranges = List.of(ImsiRange.of("001", "002"));
    changes.add(new Maintenance.Suspect(1, List.of(HOST), ranges));
    changes.add(new Maintenance.Release(1, ranges, List.of()));
    changes.add(new Maintenance.ShareHsses(List.of(HOST)));
    changes.add(new Request.RegisteredElsewhere(1, 2));
    changes.add(new Request.RegisteredElsewhere(1, 2, true));
    changes.add(new Provision.Delete(1, 2, Provision.Delete.NO_SEQ, true));
    changes.add(new Maintenance.Suspect(1, List.of(HOST), ranges, ranges));
    for (Request.Change change : changes) {
      var logged = new Decoder(Parts.write(change, level, new Encoder()).toBytes());
      assertThat(Parts.read(logged, level))
          .usingRecursiveComparison()
          .withEqualsForType(Host::equals, Host.class)
          .isEqualTo(change);
      assertThat(logged.remaining()).isZero();
      assertThat(Request.decode(new Decoder(Encoder.bytesOf(change))))
          .usingRecursiveComparison()
          .withEqualsForType(Host::equals, Host.class)
          .isEqualTo(change);
    }
  }

  /** Subscribers, profiles and hosts share their bytes with links, and could change unnoticed. */
  @Test
  void theBytesOnDiskStayAsTheyAre() {
    var log = new Encoder();
    ONE_OF_EACH.forEach(change -> Parts.write(change, Level.V6, log));
    var checksum = new CRC32();
    checksum.update(log.toBytes());
    assertThat(checksum.getValue()).isEqualTo(4175155353L);
  }
}
