package io.kestrel.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** A ring of the numbers of tickets, oldest first. */
final class TicketQueue {
  private int[] numbers = new int[16];
  private int first;
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  int size() {
    return size;
  }

  int get(int place) {
    return numbers[slotOf(place)];
  }

  void add(int number) {
    makeRoom();
    numbers[slotOf(size++)] = number;
  }

  void addFirst(int number) {
    makeRoom();
    first--;
    size++;
    numbers[slotOf(0)] = number;
  }

  /** It costs as much as there are older ones. */
  int remove(int place) {
    int number = get(place);
    for (int at = place; at > 0; at--) {
      numbers[slotOf(at)] = get(at - 1);
    }
    size--;
    first = size == 0 ? 0 : first + 1; // One that is nearly always empty keeps to one cache line.
    return number;
  }

  /** Removes those that pass a test, and returns them in order. */
  List<Integer> extract(IntPredicate which) {
    List<Integer> taken = new ArrayList<>(0);
    for (int place = 0; place < size; place++) {
      int number = get(place);
      if (which.test(number)) {
        taken.add(number);
      } else {
        numbers[slotOf(place - taken.size())] = number;
      }
    }
    size -= taken.size();
    return taken;
  }

  private void makeRoom() {
    if (size == numbers.length) {
      int[] more = new int[2 * size];
      for (int place = 0; place < size; place++) {
        more[place] = get(place);
      }
      numbers = more;
      first = 0;
    }
  }

  private int slotOf(int place) {
    return first + place & numbers.length - 1;
  }
}
