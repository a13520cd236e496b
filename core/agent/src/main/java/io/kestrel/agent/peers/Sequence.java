package io.kestrel.agent.peers;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on one connection's messages in the order of their arrival, though some must wait. */
public final class Sequence {
  private static final class Place {
    @Nullable Runnable step;
  }

  private final ArrayDeque<Place> places = new ArrayDeque<>();
  private boolean running;

  public boolean isEmpty() {
    return places.isEmpty();
  }

  /** Holds up what follows, until the result has been given the step that belongs here. */
  public Consumer<Runnable> reserve() {
    var place = new Place();
    places.add(place);
    return step -> {
      place.step = step;
      runDue();
    };
  }

  public void add(Runnable step) {
    reserve().accept(step);
  }

  private void runDue() {
    if (running) {
      return; // A step has filled a later place, which the loop below will reach.
    }
    running = true;
    Runnable step;
    while (!places.isEmpty() && (step = places.getFirst().step) != null) {
      places.removeFirst();
      step.run();
    }
    running = false;
  }
}
