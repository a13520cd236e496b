package io.kestrel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls, by numbers that never repeat. That is also the order of their deadlines,
 * and nearly that of their answers, so the ring is read as it was written. Each is a {@link Call}
 * or a slot of {@link FlatCalls}.
 */
final class CallRing {
  static final int NO_SLOT = -1;

  // What a place has, unless that is a slot.
  private static final int NOTHING = -1;
  private static final int OBJECT = -2;

  private int[] places = new int[16];
  private @Nullable Call[] calls = new Call[places.length];
  private long oldest;
  private long next;
  private int size;

  void add(Call call) {
    call.number = addSlot(OBJECT);
    calls[placeOf(call.number)] = call;
  }

  /** Returns the call's number. */
  long addSlot(int slot) {
    if (next - oldest == places.length) {
      grow();
    }
    places[placeOf(next)] = slot;
    size++;
    return next++;
  }

  /** The call takes the place of the slot that had its number. */
  void replaceSlot(Call call) {
    places[placeOf(call.number)] = OBJECT;
    calls[placeOf(call.number)] = call;
  }

  /** The number need not be any call's. The result is null for a slot. */
  @Nullable Call get(long number) {
    return at(number) == OBJECT ? calls[placeOf(number)] : null;
  }

  int slotOf(long number) {
    return Math.max(NO_SLOT, at(number));
  }

  void remove(long number) {
    int place = placeOf(number);
    if (places[place] == OBJECT) {
      calls[place] = null;
    }
    places[place] = NOTHING;
    size--;
  }

  /** The lowest number, or that of the next call if there is none. */
  long oldest() {
    while (oldest < next && places[placeOf(oldest)] == NOTHING) {
      oldest++;
    }
    return oldest;
  }

  int size() {
    return size;
  }

  /** Passes over the slots. */
  List<Call> matching(Predicate<Call> test) {
    List<Call> matches = new ArrayList<>();
    forEachFrom(0, matches::add, (_, _) -> {});
    matches.removeIf(test.negate());
    return matches;
  }

  /** Returns the number that the next call will have. */
  long forEachFrom(long first, Consumer<Call> ofCall, FlatCalls.Visitor ofSlot) {
    for (long number = Math.max(first, oldest); number < next; number++) {
      Call call = get(number);
      if (call != null) {
        ofCall.accept(call);
      } else if (slotOf(number) != NO_SLOT) {
        ofSlot.visit(number, slotOf(number));
      }
    }
    return next;
  }

  private int at(long number) {
    return number >= oldest && number < next ? places[placeOf(number)] : NOTHING;
  }

  private void grow() {
    int[] morePlaces = new int[2 * places.length];
    @Nullable Call[] moreCalls = new Call[morePlaces.length];
    for (long number = oldest; number < next; number++) {
      int place = (int) number & morePlaces.length - 1;
      morePlaces[place] = places[placeOf(number)];
      moreCalls[place] = calls[placeOf(number)];
    }
    places = morePlaces;
    calls = moreCalls;
  }

  private int placeOf(long number) {
    return (int) number & places.length - 1;
  }
}
