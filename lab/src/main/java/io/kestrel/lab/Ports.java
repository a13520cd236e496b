package io.kestrel.lab;

import io.kestrel.config.Address;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Member;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Which of this machine's ports are free. */
public final class Ports {
  // Below the range from which Linux gives ports to outgoing connections.
  private static final int SEARCH_FROM = 24_000;
  private static final int SEARCH_TO = 28_000;
  private static final int ATTEMPTS = 100;

  private Ports() {}

  /** The first of {@code count} free ports in a row. */
  public static int findFree(int count) {
    return ThreadLocalRandom.current()
        .ints(ATTEMPTS, SEARCH_FROM, SEARCH_TO)
        .filter(base -> areFree(base, count))
        .findFirst()
        .orElseThrow(() -> new LabException("found no " + count + " free ports; use --base-port"));
  }

  static boolean areFree(int base, int count) {
    return IntStream.range(base, base + count)
        .allMatch(port -> isFree(new Address(LabShape.HOST, port)));
  }

  /** Where a process listens. */
  static List<Address> of(ClusterConfig cluster, Member member) {
    if (member.isNode()) {
      var node = cluster.node(member.site(), member.id());
      return IntStream.range(0, node.shards()).mapToObj(node::address).toList();
    }
    var agent = cluster.agent(member.site(), member.id());
    return List.of(agent.diameter(), agent.admin());
  }

  static void requireFree(List<Address> addresses) {
    for (Address address : addresses) {
      if (!isFree(address)) {
        throw new LabException(
            "port "
                + address.port()
                + " is in use; free it, or give a new lab another --base-port");
      }
    }
  }

  static boolean isListening(Address address) {
    try (var socket = new Socket()) {
      socket.connect(address.resolve());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isFree(Address address) {
    try (var socket = new ServerSocket()) {
      socket.bind(address.resolve());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
