package io.kestrel.load.peer;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.peer.Connection;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import java.util.function.Function;

/** Opens connections. Exactly one of the two callbacks runs, on the caller's thread. */
public interface Dialler {
  /** A connection's listener, which may also be shown each message a little ahead of its turn. */
  interface Listener extends Connection.Listener {
    void foresee(Message message);
  }

  void dial(
      InetSocketAddress address, Function<Connection, Listener> opened, Consumer<Throwable> failed);
}
