package io.kestrel.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/** Looks up the hosts that we dial. That can block, so no reactor may do it. */
public final class HostNames {
  private HostNames() {}

  /** Every address of the host, or none if its name is unknown. */
  public static List<InetSocketAddress> lookUp(String host, int port) {
    try {
      return Stream.of(InetAddress.getAllByName(host))
          .map(address -> new InetSocketAddress(address, port))
          .toList();
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}
