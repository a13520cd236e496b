package io.kestrel.udm;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.udm.http.JsonOut;
import java.util.List;
import java.util.UUID;

/**
 * How one agent shows itself to an NRF (TS 29.510 6.1.6.2.2).
 *
 * @param name unique among all clusters, and the same after a restart
 * @param fqdn its DNS name, or empty. TLS needs one (6.1.6.2.3).
 * @param address its IP address, or empty. Open5GS ignores a port without one.
 * @param locality its site
 */
public record NfProfile(
    String name, boolean tls, String fqdn, String address, int port, String locality) {
  /** TS 29.571 demands version 4. */
  String instanceId() {
    UUID hash = UUID.nameUUIDFromBytes(name.getBytes(UTF_8));
    return new UUID(
            hash.getMostSignificantBits() & ~0xf000L | 0x4000, hash.getLeastSignificantBits())
        .toString();
  }

  String scheme() {
    return tls ? "https" : "http";
  }

  byte[] toJson(String status, int heartbeatSeconds) {
    return JsonOut.ofObject(out -> {
      out.put("nfInstanceId", instanceId())
          .put("nfType", "UDM")
          .put("nfStatus", status)
          .put("heartBeatTimer", heartbeatSeconds)
          .put("locality", locality)
          .put("fqdn", fqdn)
          .put(addressField() + "es", address.isEmpty() ? List.of() : List.of(address));
      // Releases 15 and 16 know only the array, and later ones prefer the map.
      List<ServiceOperation.Service> services = List.of(ServiceOperation.Service.values());
      out.objects("nfServices", services, service -> put(out, service));
      out.object(
          "nfServiceList",
          _ -> services.forEach(each -> out.object(each.title, _ -> put(out, each))));
    });
  }

  private void put(JsonOut out, ServiceOperation.Service service) {
    out.put("serviceInstanceId", service.title)
        .put("serviceName", service.title)
        .objects(
            "versions",
            List.of(service),
            _ ->
                out.put("apiVersionInUri", service.version)
                    .put("apiFullVersion", service.fullVersion))
        .put("scheme", scheme())
        .put("nfServiceStatus", "REGISTERED")
        .put("fqdn", fqdn)
        .objects(
            "ipEndPoints",
            List.of(address),
            _ -> out.put(addressField(), address).put("port", port));
  }

  private String addressField() {
    return address.contains(":") ? "ipv6Address" : "ipv4Address";
  }
}
