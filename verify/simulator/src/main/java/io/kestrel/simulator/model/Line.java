package io.kestrel.simulator.model;

import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.util.Arrays;
import java.util.List;

/**
 * What the operator has provisioned for a subscriber.
 *
 * @param spareSim whether it has the {@link #spareKeys} in place of its own
 */
public record Line(
    long msisdn,
    String profile,
    boolean barred,
    List<StaticAddress> addresses,
    boolean spareSim,
    Attributes own) {
  public Line(long msisdn, String profile, boolean barred, List<StaticAddress> addresses) {
    this(msisdn, profile, barred, addresses, false, Attributes.NONE);
  }

  public static Line of(Subscriber stored) {
    return new Line(
        stored.msisdn(),
        stored.profile(),
        stored.barred(),
        stored.staticAddresses(),
        Arrays.equals(stored.keys(), spareKeys()),
        stored.attributes());
  }

  public static byte[] spareKeys() {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    Arrays.fill(keys, (byte) 7);
    return keys;
  }

  public Line withSpareSim(boolean spare) {
    return new Line(msisdn, profile, barred, addresses, spare, own);
  }

  public Line with(Attributes others) {
    return new Line(msisdn, profile, barred, addresses, spareSim, others);
  }
}
