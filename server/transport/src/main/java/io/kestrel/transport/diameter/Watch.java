package io.kestrel.transport.diameter;

import io.kestrel.transport.Reactor;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A descriptor in a reactor's poll. An event comes in every turn for as long as it holds. */
final class Watch implements EpollIoHandle {
  static final int READABLE = 0x1;
  static final int WRITABLE = 0x4;

  /** An error or a hang-up, which are always watched, or the end of the peer's stream. */
  static final int ENDED = 0x8 | 0x10 | 0x2000;

  /** Is called on the reactor. */
  interface Watcher {
    void onReady(int events);

    /** The reactor is closing. */
    void onStop();
  }

  private final Reactor reactor;
  private final FileDescriptor descriptor;
  private final Watcher watcher;
  private @Nullable IoRegistration registration;
  private int wanted = -1;

  Watch(Reactor reactor, int descriptor, Watcher watcher) {
    this.reactor = reactor;
    this.descriptor = new FileDescriptor(descriptor);
    this.watcher = watcher;
  }

  /** Call it on the reactor. */
  void want(int events) throws IOException {
    if (registration == null) {
      Future<IoRegistration> registering = reactor.eventLoop().register(this);
      if (!registering.isSuccess()) {
        throw new IOException("cannot poll a socket", registering.cause());
      }
      registration = registering.getNow();
    }
    if (events != wanted) {
      wanted = events;
      try {
        registration.submit(EpollIoOps.valueOf(events | ENDED));
      } catch (UncheckedIOException refused) {
        throw refused.getCause();
      }
    }
  }

  /** Call it before the descriptor is closed. */
  void cancel() {
    if (registration != null) {
      registration.cancel();
    }
  }

  @Override
  public FileDescriptor fd() {
    return descriptor;
  }

  @Override
  public void handle(IoRegistration from, IoEvent event) {
    try {
      watcher.onReady(((EpollIoEvent) event).ops().value());
    } catch (RuntimeException | Error failure) {
      reactor.fail(failure); // Netty would log it and carry on.
    }
  }

  @Override
  public void close() {
    watcher.onStop();
  }
}
