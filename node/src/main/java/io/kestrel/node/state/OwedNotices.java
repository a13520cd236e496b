package io.kestrel.node.state;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** The notices that are owed, by subscriber. Each stays until it is answered or overtaken. */
public final class OwedNotices {
  /** Hears of each change as it is applied. */
  public interface Listener {
    void onOwed(Owed notice);

    void onEnded(Owed notice);
  }

  /** The lists are never changed, so a caller may walk one while it adds and removes. */
  private final Long2ObjectHashMap<List<Owed>> bySubscriber = new Long2ObjectHashMap<>();

  private final Listener listener;
  private int size;
  long lastId;

  OwedNotices(Listener listener) {
    this.listener = listener;
  }

  public int size() {
    return size;
  }

  public List<Owed> all() {
    List<Owed> all = new ArrayList<>(size);
    bySubscriber.values().forEach(all::addAll);
    return all;
  }

  List<Owed> of(long imsi) {
    return bySubscriber.getOrDefault(imsi, List.of());
  }

  void add(Owed notice) {
    load(notice);
    listener.onOwed(notice);
  }

  void load(Owed notice) {
    List<Owed> others = of(notice.imsi());
    bySubscriber.put(
        notice.imsi(),
        others.isEmpty()
            ? List.of(notice)
            : Stream.concat(others.stream(), Stream.of(notice)).toList());
    size++;
  }

  void remove(long imsi, long id) {
    List<Owed> notices = of(imsi);
    for (Owed notice : notices) {
      if (notice.id() == id) {
        if (notices.size() == 1) {
          bySubscriber.remove(imsi);
        } else {
          bySubscriber.put(imsi, notices.stream().filter(other -> other.id() != id).toList());
        }
        size--;
        listener.onEnded(notice);
      }
    }
  }
}
