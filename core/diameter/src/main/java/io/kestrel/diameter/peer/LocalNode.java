package io.kestrel.diameter.peer;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.ApplicationIds;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Vendor;
import java.util.List;

/**
 * What we say of ourselves.
 *
 * @param watchdogNanos Tw of RFC 3539
 */
public record LocalNode(
    String host, String realm, List<Application> applications, long watchdogNanos) {
  public static final long DEFAULT_WATCHDOG_NANOS = 30_000_000_000L;

  /** Origin-Host and Origin-Realm, as a fragment. */
  public byte[] origin() {
    return new MessageWriter()
        .putText(Avp.ORIGIN_HOST, host)
        .putText(Avp.ORIGIN_REALM, realm)
        .toBytes();
  }

  /** The rest of a CER or CEA (RFC 6733 5.3, TS 29.272 7.1.7). */
  void putCapabilities(MessageWriter out, List<byte[]> addresses, List<Integer> relayed) {
    addresses.forEach(address -> out.putAddress(Avp.HOST_IP_ADDRESS, address));
    out.putInt32(Avp.VENDOR_ID, Vendor.IETF)
        .putText(Avp.PRODUCT_NAME, "Kestrel HSS")
        .putInt32(Avp.SUPPORTED_VENDOR_ID, Vendor.TGPP);
    applications.forEach(out::putApplication);
    relayed.stream()
        .filter(id -> applications.stream().noneMatch(served -> served.id() == id))
        .forEach(id -> ApplicationIds.putOffer(out, id));
  }
}
