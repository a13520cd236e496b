package io.kestrel.operator;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.AuditResult;
import io.kestrel.api.Fields;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.StaticAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/** Finds the static addresses that cannot serve, and those that two subscribers have on one APN. */
final class AddressAudit {
  private static final int MAX_LINES = 100;

  /** Each APN may be a network of its own. */
  private record Network(String apn, boolean ipv6) {
    static Network of(StaticAddress fixed) {
      return new Network(fixed.apn(), fixed.isIpv6());
    }
  }

  private final AdminClient api;
  private final Map<Network, Long2LongHashMap> holders = new HashMap<>();
  private final List<String> sharedLines = new ArrayList<>();
  private final List<String> faultLines = new ArrayList<>();
  private long addresses;
  private long shared;
  private long faulty;
  private boolean unlisted;

  AddressAudit(AdminClient api) {
    this.api = api;
  }

  synchronized void add(AuditResult partition) {
    if (partition.addresses() == null) {
      unlisted = true;
      return;
    }
    for (AuditResult.Address each : partition.addresses()) {
      addresses++;
      if (each.fault() != null && faulty++ < MAX_LINES) {
        faultLines.add(each.imsi() + ": " + each.fault());
      }
      var fixed = new StaticAddress(each.apn(), each.address());
      long holder =
          holders
              .computeIfAbsent(Network.of(fixed), _ -> new Long2LongHashMap(Digits.NONE))
              .put(fixed.prefix(), Fields.imsi(each.imsi()));
      String other = Digits.unpack(holder);
      // Partitions are read at different times, so an address that moves is seen twice. Asking
      // takes a round trip, which only those that are named are worth.
      if (holder != Digits.NONE
          && !other.equals(each.imsi())
          && (shared >= MAX_LINES || (has(other, fixed) && has(each.imsi(), fixed)))
          && shared++ < MAX_LINES) {
        sharedLines.add(
            "%s and %s: both have %s%s on APN %s"
                .formatted(
                    other,
                    each.imsi(),
                    fixed.isIpv6() ? "the /64 of " : "",
                    fixed.address(),
                    fixed.apn()));
      }
    }
  }

  /** Says what it has found, and returns whether any address is shared. */
  synchronized boolean report(ApiCommand command) {
    faultLines.forEach(command::say);
    sharedLines.forEach(command::say);
    if (unlisted) {
      command.warn("Static addresses were not checked: the agent runs an older release.");
    } else if (addresses > 0) {
      command.say(
          "Checked %,d static addresses: %,d are another subscriber's too, %,d cannot serve."
              .formatted(addresses, shared, faulty));
    }
    return shared > 0;
  }

  private boolean has(String imsi, StaticAddress fixed) {
    try {
      return Stream.ofNullable(api.get(imsi).staticAddresses().get(fixed.apn()))
          .flatMap(both -> Stream.of(both.split(",", -1)))
          .map(address -> new StaticAddress(fixed.apn(), address))
          .anyMatch(now -> now.isIpv6() == fixed.isIpv6() && now.prefix() == fixed.prefix());
    } catch (ApiException e) {
      if (e.status() == ApiException.NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }
}
