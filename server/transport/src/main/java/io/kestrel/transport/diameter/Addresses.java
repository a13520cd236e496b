package io.kestrel.transport.diameter;

import io.kestrel.diameter.peer.Connection;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.List;

/** The two ends of a channel, which has none once it has closed. */
final class Addresses {
  private Addresses() {}

  static byte[] local(Channel channel) {
    return channel.localAddress() instanceof InetSocketAddress local
        ? local.getAddress().getAddress()
        : new byte[4];
  }

  static List<byte[]> remotes(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        ? List.of(remote.getAddress().getAddress())
        : List.of();
  }

  static String remote(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote
        ? remote.getHostString()
        : Connection.UNKNOWN_ADDRESS;
  }
}
