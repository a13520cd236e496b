package io.kestrel.lab;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.config.Address;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Member;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which of this machine's ports are free. */
public final class Ports {
  private static final Path EPHEMERAL = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final Path TURN =
      Path.of("/dev/shm/kestrel-next-port-" + System.getProperty("user.name"));
  private static final int USUAL_START = 24_000;
  private static final int SEARCH_WIDTH = 4000;
  private static final int FIRST_UNPRIVILEGED = 1024;
  private static final int PORTS = 65_536;
  private static final int MIN_WIDTH = 500;
  private static final int ATTEMPTS = 100;

  /** A node that is added to a lab takes the ports after the lab's last. */
  private static final int ROOM_TO_GROW = 8;

  record Range(int first, int last) {}

  private Ports() {}

  /**
   * The first of {@code count} free ports in a row. All of a user's programs take ranges in turn,
   * so nobody is given the ports of a lab that has yet to listen, or that is down for a moment.
   */
  public static synchronized int findFree(int count) {
    Range search = searchRange(ephemeral());
    try (var turn = FileChannel.open(TURN, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        var _ = turn.lock()) {
      var next = ByteBuffer.allocate(Integer.BYTES);
      turn.read(next, 0);
      int base = next.getInt(0);
      for (int attempt = 0; attempt < ATTEMPTS; attempt++, base += count + ROOM_TO_GROW) {
        if (base < search.first || base > search.last + 1 - count) {
          base = search.first;
        }
        if (areFree(base, count)) {
          turn.write(next.clear().putInt(0, base + count + ROOM_TO_GROW), 0);
          return base;
        }
      }
    } catch (IOException e) {
      throw new LabException("cannot use " + TURN + "; use --base-port");
    }
    throw new LabException("found no " + count + " free ports; use --base-port");
  }

  /**
   * Keeps clear of the ports that Linux gives to outgoing connections, any of which may take a port
   * while its process is down. If those leave no room, no choice is better than another.
   */
  static Range searchRange(Range ephemeral) {
    var usual = new Range(USUAL_START, USUAL_START + SEARCH_WIDTH - 1);
    if (ephemeral.first > usual.last || ephemeral.last < usual.first) {
      return usual;
    }
    return Stream.of(
            new Range(
                Math.max(FIRST_UNPRIVILEGED, ephemeral.first - SEARCH_WIDTH), ephemeral.first - 1),
            new Range(ephemeral.last + 1, Math.min(PORTS - 1, ephemeral.last + SEARCH_WIDTH)))
        .filter(range -> range.last - range.first + 1 >= MIN_WIDTH)
        .findFirst()
        .orElse(usual);
  }

  private static Range ephemeral() {
    try {
      String[] ends = Files.readAllLines(EPHEMERAL).getFirst().split("\\s+", -1);
      return new Range(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
    } catch (IOException e) {
      throw new LabException("cannot read " + EPHEMERAL + "; use --base-port");
    }
  }

  static boolean areFree(int base, int count) {
    return IntStream.range(base, base + count)
        .allMatch(port -> isFree(new Address(LabShape.HOST, port)));
  }

  /** Where a process listens. */
  static List<Address> of(ClusterConfig cluster, Member member) {
    List<Address> addresses = new ArrayList<>();
    if (member.isNode()) {
      var node = cluster.node(member.site(), member.id());
      IntStream.range(0, node.shards()).mapToObj(node::address).forEach(addresses::add);
    }
    if (member.hasAgent()) {
      var agent = cluster.agent(member.site(), member.id());
      addresses.addAll(List.of(agent.diameterAddress(), agent.admin()));
      Stream.ofNullable(agent.udm()).forEach(addresses::add);
    }
    return addresses;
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
