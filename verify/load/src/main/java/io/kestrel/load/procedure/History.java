package io.kestrel.load.procedure;

import io.kestrel.check.Checker;
import io.kestrel.check.Event;

/** Takes a pool's events. Those of an AIR come as {@link Checker#beginAir} wants them. */
public interface History {
  void add(Event event);

  void beginAir(Event.Sent sent);

  void endAir(Event.Sent sent, Event.Vectors answer);

  void endAir(Event.Sent sent, Event.Ended ended);
}
