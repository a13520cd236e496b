package io.kestrel.raft;

import static io.kestrel.raft.Tickets.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A list of tickets, linked through their own bytes. */
final class TicketQueue {
  private final Tickets tickets;
  private int first = NONE;
  private int last = NONE;
  private int size;

  TicketQueue(Tickets tickets) {
    this.tickets = tickets;
  }

  boolean isEmpty() {
    return size == 0;
  }

  int size() {
    return size;
  }

  /** The oldest, or {@link Tickets#NONE}. */
  int first() {
    return first;
  }

  void add(int number) {
    tickets.setNext(number, NONE);
    if (size++ == 0) {
      first = number;
    } else {
      tickets.setNext(last, number);
    }
    last = number;
  }

  void addFirst(int number) {
    tickets.setNext(number, first);
    first = number;
    if (size++ == 0) {
      last = number;
    }
  }

  int removeFirst() {
    return removeAfter(NONE);
  }

  /** Removes the one that follows another, or the first for {@link Tickets#NONE}. */
  int removeAfter(int previous) {
    int number = previous == NONE ? first : tickets.next(previous);
    if (previous == NONE) {
      first = tickets.next(number);
    } else {
      tickets.setNext(previous, tickets.next(number));
    }
    if (number == last) {
      last = previous;
    }
    size--;
    return number;
  }

  /** Removes those that pass a test, and returns their numbers in order. */
  List<Integer> extract(Predicate<Ticket> which) {
    List<Integer> taken = new ArrayList<>(0);
    for (int previous = NONE, number = first; number != NONE; ) {
      int next = tickets.next(number);
      if (which.test(tickets.view(number, tickets.held))) {
        taken.add(removeAfter(previous));
      } else {
        previous = number;
      }
      number = next;
    }
    return taken;
  }
}
