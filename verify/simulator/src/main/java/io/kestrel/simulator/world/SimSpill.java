package io.kestrel.simulator.world;

import io.kestrel.store.Spill;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The files beside a witness. */
public final class SimSpill implements Spill {
  private record Pair(long head, long body) {}

  private final Map<Integer, Map<Integer, Pair>> areas = new HashMap<>();
  private boolean full;

  public void setFull(boolean full) {
    this.full = full;
  }

  public boolean isEmpty() {
    return areas.isEmpty();
  }

  SimSpill become(SimSpill other) {
    areas.clear();
    other.areas.forEach((area, pairs) -> areas.put(area, new TreeMap<>(pairs)));
    return this;
  }

  @Override
  public boolean put(int area, int place, long head, long body) {
    if (!full) {
      areas.computeIfAbsent(area, _ -> new TreeMap<>()).put(place, new Pair(head, body));
    }
    return !full;
  }

  @Override
  public void forEach(int area, Reader reader) {
    areas.getOrDefault(area, Map.of()).values().forEach(one -> reader.accept(one.head, one.body));
  }

  @Override
  public void clear(int area) {
    areas.remove(area);
  }
}
