package io.kestrel.transport.diameter;

import io.kestrel.transport.Reactor;
import java.io.IOException;
import java.net.ConnectException;
import java.util.function.Consumer;

/** Waits on a reactor for a wire to connect. Exactly one of its two callbacks runs. */
final class Dial implements Watch.Watcher {
  private static final long LIMIT_NANOS = 3_000_000_000L;

  private final Wire wire;
  private final Watch watch;
  private final Runnable connected;
  private final Consumer<Throwable> failed;
  private final Reactor reactor;
  private boolean over;

  Dial(Reactor reactor, Wire wire, Runnable connected, Consumer<Throwable> failed) {
    this.reactor = reactor;
    this.wire = wire;
    this.connected = connected;
    this.failed = failed;
    watch = new Watch(reactor, wire.descriptor(), this);
  }

  void start() {
    reactor.executeIn(LIMIT_NANOS, () -> fail(new ConnectException("connection timed out")));
    try {
      watch.want(Watch.WRITABLE);
    } catch (IOException refused) {
      fail(refused);
    }
  }

  @Override
  public void onReady(int events) {
    try {
      if (!over && wire.finishConnect()) {
        over = true;
        watch.cancel();
        reactor.execute(connected);
      }
    } catch (IOException refused) {
      fail(refused);
    }
  }

  @Override
  public void onStop() {
    fail(new ConnectException("we are stopping"));
  }

  private void fail(IOException cause) {
    if (!over) {
      over = true;
      watch.cancel();
      wire.close(false);
      reactor.execute(() -> failed.accept(cause));
    }
  }
}
