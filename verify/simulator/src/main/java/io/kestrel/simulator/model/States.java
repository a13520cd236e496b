package io.kestrel.simulator.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A set of states, none of which {@linkplain State#covers covers} another. */
final class States {
  private final Map<Account, List<State>> byKey = new LinkedHashMap<>();
  private int size;

  /** Returns false if the state explains nothing new. */
  boolean add(State state) {
    List<State> rivals = byKey.computeIfAbsent(state.key(), _ -> new ArrayList<>(1));
    for (State rival : rivals) {
      if (rival.covers(state)) {
        return false;
      }
    }
    size -= rivals.size();
    rivals.removeIf(state::covers);
    rivals.add(state);
    size += rivals.size();
    return true;
  }

  int size() {
    return size;
  }

  Stream<State> stream() {
    return byKey.values().stream().flatMap(List::stream);
  }
}
