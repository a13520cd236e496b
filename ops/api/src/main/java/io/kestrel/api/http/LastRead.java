package io.kestrel.api.http;

import java.io.IOException;
import org.apache.hc.core5.reactor.IOSession;
import org.apache.hc.core5.reactor.IOSessionListener;

/**
 * Reads once more after a write has failed. A server that answers in the middle of a request and
 * closes resets the connection, and the client would drop an answer that has already arrived.
 */
final class LastRead implements IOSessionListener {
  /** The client has one thread for all its connections. */
  private boolean writing;

  @Override
  public void inputReady(IOSession session) {
    writing = false;
  }

  @Override
  public void outputReady(IOSession session) {
    writing = true;
  }

  @Override
  public void exception(IOSession session, Exception cause) {
    try {
      if (writing) {
        session.getHandler().inputReady(session, null);
      }
    } catch (IOException | RuntimeException _) {
      // The write's failure is reported next.
    }
  }

  @Override
  public void connected(IOSession session) {}

  @Override
  public void startTls(IOSession session) {}

  @Override
  public void timeout(IOSession session) {}

  @Override
  public void disconnected(IOSession session) {}
}
