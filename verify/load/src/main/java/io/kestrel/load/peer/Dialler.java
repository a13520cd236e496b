package io.kestrel.load.peer;

import io.kestrel.diameter.peer.Connection;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Function;

/** Opens connections. Exactly one of the two callbacks runs, on the caller's thread. */
public interface Dialler {
  void dial(
      InetSocketAddress address,
      Function<Connection, Connection.Listener> opened,
      Consumer<Throwable> failed);
}
