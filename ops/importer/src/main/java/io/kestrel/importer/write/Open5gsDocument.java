package io.kestrel.importer.write;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import java.util.List;

/** A subscriber as mongoimport takes it for Open5GS. */
final class Open5gsDocument {
  private static final int IPV4V6 = 3;

  private Open5gsDocument() {}

  static ObjectNode of(
      SubscriberWrite row, String k, String opc, Profile profile, List<StaticAddress> addresses) {
    ObjectNode document =
        Json.MAPPER.createObjectNode().put("schema_version", 1).put("imsi", row.imsi());
    ArrayNode numbers = document.putArray("msisdn");
    if (!requireNonNull(row.msisdn()).isEmpty()) {
      numbers.add(row.msisdn());
    }
    // Open5GS stores the next SQN to use. A bound is unused, and must keep its mark to be known
    // again.
    document
        .putObject("security")
        .put("k", k)
        .putNull("op")
        .put("opc", opc)
        .put("amf", row.amf())
        .putObject("sqn")
        .put("$numberLong", Long.toString(requireNonNull(row.sqn())));
    putRates(document, profile.uplinkBitsPerSecond(), profile.downlinkBitsPerSecond());
    ArrayNode slices = document.putArray("slice");
    RowWriter.open5gsSlices(profile)
        .forEach((name, apns) -> putSlice(slices.addObject(), name, apns, addresses));
    return document
        .put("access_restriction_data", profile.accessRestrictions())
        .put("subscriber_status", requireNonNull(row.barred()) ? 1 : 0)
        .put("operator_determined_barring", requireNonNull(row.barred()) ? 1 : 0)
        .put("network_access_mode", profile.sms() ? 0 : 2)
        .put("subscribed_rau_tau_timer", profile.periodicUpdateSeconds() / 60);
  }

  private static void putSlice(
      ObjectNode slice, String name, List<Apn> apns, List<StaticAddress> addresses) {
    String[] sstAndSd = name.split("-", 2);
    slice.put("sst", Integer.parseInt(sstAndSd[0]));
    if (sstAndSd.length > 1) {
      slice.put("sd", sstAndSd[1]);
    }
    ArrayNode sessions = slice.put("default_indicator", true).putArray("session");
    for (Apn apn : apns) {
      ObjectNode session =
          sessions
              .addObject()
              .put("name", apn.name())
              .put("type", Math.min(apn.pdnType() + 1, IPV4V6));
      session
          .putObject("qos")
          .put("index", apn.qci())
          .putObject("arp")
          .put("priority_level", apn.priorityLevel())
          .put("pre_emption_capability", apn.mayPreempt() ? 2 : 1)
          .put("pre_emption_vulnerability", apn.preemptable() ? 2 : 1);
      putRates(session, apn.uplinkBitsPerSecond(), apn.downlinkBitsPerSecond());
      for (StaticAddress fixed : addresses) {
        if (fixed.apn().equals(apn.name())) {
          session.withObjectProperty("ue").put(fixed.isIpv6() ? "ipv6" : "ipv4", fixed.address());
        }
      }
    }
  }

  private static void putRates(ObjectNode parent, long uplink, long downlink) {
    ObjectNode ambr = parent.putObject("ambr");
    putRate(ambr.putObject("uplink"), uplink);
    putRate(ambr.putObject("downlink"), downlink);
  }

  private static void putRate(ObjectNode rate, long bitsPerSecond) {
    long value = bitsPerSecond;
    int unit = 0;
    for (; value > Integer.MAX_VALUE || value > 0 && value % 1000 == 0; unit++) {
      value /= 1000;
    }
    rate.put("value", value).put("unit", unit);
  }
}
