package io.kestrel.process;

import io.kestrel.config.Configuration;
import io.kestrel.transport.Reactor;
import java.io.IOException;
import java.util.List;

/** A running node or agent. */
interface Service {
  /** Follows a changed configuration. If this throws, nothing has changed. */
  void reload(Configuration next) throws IOException;

  /** Raises or ends the alarm that the process runs on other settings than its files have. */
  void setReloadRefused(boolean refused);

  /** Finishes the work under way, within a few seconds. The process then exits. */
  void stop() throws IOException;

  /** The threads that must keep turning for the process to be healthy. */
  List<Reactor> reactors();
}
