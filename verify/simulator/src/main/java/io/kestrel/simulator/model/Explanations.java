package io.kestrel.simulator.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Checks on line that one subscriber's calls are linearizable.
 *
 * <p>A long outage leaves more possible states than memory holds, but one explanation is enough. So
 * the {@link Search} is narrow until it fails, and is then run again from the start, wider. True
 * means that an order was found, and false that all were tried. If the widest search gives neither,
 * the method throws {@link Undecided}.
 */
public final class Explanations {
  private static final int FIRST_WIDTH = 1 << 9;
  private static final int LAST_WIDTH = 1 << 18;
  private static final int WIDENING = 8;

  private final Account first;
  private final int lastWidth;

  /** Each tells a search of one event, and returns whether it gave the known verdict. */
  private final List<Predicate<Search>> events = new ArrayList<>();

  private Search search;
  private long lastCall;

  public Explanations(Account first) {
    this(first, FIRST_WIDTH, LAST_WIDTH);
  }

  Explanations(Account first, int firstWidth, int lastWidth) {
    this.first = first;
    this.lastWidth = lastWidth;
    search = new Search(first, firstWidth);
  }

  /** Returns the call's number, for one of the methods that end it. */
  public long begin(Step step, long nanos) {
    long call = ++lastCall;
    decide("a new call", each -> each.begin(call, step, nanos));
    return call;
  }

  /** Returns false, and forgets nothing, if no order gives this answer. */
  public boolean answered(long call, String answer, long nanos) {
    return decide("the answer " + answer, each -> each.answered(call, answer, nanos));
  }

  /** The call has had no effect. Returns false if other answers have shown one. */
  public boolean refused(long call, long nanos) {
    return decide("a refusal", each -> each.refused(call, nanos));
  }

  public void inDoubt(long call, long nanos) {
    decide("a call in doubt", each -> each.inDoubt(call, nanos));
  }

  /** Returns false if the centre cannot have been owed an alert. */
  public boolean alerted(int centre, long nanos) {
    return decide("an alert", each -> each.alerted(centre, nanos));
  }

  /**
   * Whether such an account is possible now. The test may ask that no alert is due, but not that
   * one is: of two accounts that differ only in that, the search keeps the one that owes less.
   */
  public boolean mayBe(Predicate<Account> such, long nanos) {
    return decide("the stored record", each -> each.accounts(nanos).anyMatch(such));
  }

  /** Some of the accounts that are possible now, for a message. */
  public List<Account> examples(int count, long nanos) {
    return search.accounts(nanos).distinct().limit(count).toList();
  }

  public boolean isIdle() {
    return search.isIdle();
  }

  /** The open calls and the changes in doubt. Callers keep them few. */
  public long undecided(long nanos) {
    return search.undecided(nanos);
  }

  private boolean decide(String what, Predicate<Search> event) {
    boolean explained = event.test(search);
    while (!explained && !search.isExhaustive()) {
      widen(what);
      explained = event.test(search);
    }
    events.add(explained ? event : event.negate());
    return explained;
  }

  private void widen(String what) {
    do {
      if (search.width() >= lastWidth) {
        throw new Undecided(what, search.width());
      }
      search = new Search(first, search.width() * WIDENING);
    } while (!events.stream().allMatch(event -> event.test(search)));
  }
}
