package io.kestrel.simulator.model;

import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.util.List;

/** What the operator has provisioned for a subscriber, besides its keys. */
public record Line(long msisdn, String profile, boolean barred, List<StaticAddress> addresses) {
  public static Line of(Subscriber stored) {
    return new Line(stored.msisdn(), stored.profile(), stored.barred(), stored.staticAddresses());
  }
}
