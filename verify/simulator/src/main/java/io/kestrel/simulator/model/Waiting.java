package io.kestrel.simulator.model;

/**
 * Message-waiting data (TS 23.040 3.2.6). Each set has a bit for each SMS centre.
 *
 * @param held whether a report of an absence still holds texts back
 * @param due the centres that are owed an alert, and have not had it
 * @param released the centres that were ever owed one, and so may get a copy
 * @param news what an MME has lately said, and a report of a failed text may be older than
 * @param arrival whether that news was of a move
 */
public record Waiting(
    int centres,
    boolean notReachable,
    boolean held,
    boolean memoryFull,
    int due,
    int released,
    News news,
    Arrival arrival) {
  /** Each includes the one before. */
  public enum News {
    NONE,
    RETURNED,
    HAS_MEMORY
  }

  /** A report that names the serving MME cannot be older than a move to it, but for a return. */
  public enum Arrival {
    SAME_MME,
    MAY_BE_A_RETURN,
    NO_RETURN
  }

  private static final int MAX_CENTRES = 4;
  static final Waiting NONE =
      new Waiting(0, false, false, false, 0, 0, News.NONE, Arrival.SAME_MME);

  boolean has(int centre) {
    return (centres & 1 << centre) != 0;
  }

  /** Changes nothing if the list is full. */
  Waiting with(int centre) {
    return Integer.bitCount(centres) == MAX_CENTRES ? this : withCentres(centres | 1 << centre);
  }

  /** Each report of an absence begins a hold. */
  Waiting withFlags(boolean absent, boolean full) {
    return new Waiting(centres, absent, absent, full, due, released, news, arrival);
  }

  /** The centres stay on the list, also if they are asked to try again. */
  Waiting withoutHold(boolean alerts) {
    int asked = alerts && !memoryFull ? centres : 0;
    return new Waiting(
        centres, notReachable, false, memoryFull, due | asked, released | asked, news, arrival);
  }

  /** The phone is back. Nobody is alerted while its memory stays full. */
  Waiting reachable(boolean memoryAvailable) {
    return memoryFull && !memoryAvailable
        ? withFlags(false, true)
        : new Waiting(0, false, false, false, due | centres, released | centres, news, arrival);
  }

  Waiting heard(News latest, Arrival how) {
    return withNews(latest.compareTo(news) > 0 ? latest : news).with(how);
  }

  Waiting with(Arrival next) {
    return new Waiting(centres, notReachable, held, memoryFull, due, released, news, next);
  }

  Waiting believingAtMost(News most) {
    return withNews(most.compareTo(news) < 0 ? most : news);
  }

  private Waiting withNews(News next) {
    return new Waiting(centres, notReachable, held, memoryFull, due, released, next, arrival);
  }

  /** The centre is asked to try again, and stays on the list. */
  Waiting retrying(int centre) {
    int bit = 1 << centre;
    return new Waiting(
        centres | bit, notReachable, held, memoryFull, due | bit, released | bit, news, arrival);
  }

  Waiting alerted(int centre) {
    return new Waiting(
        centres, notReachable, held, memoryFull, due & ~(1 << centre), released, news, arrival);
  }

  Waiting deleted() {
    return new Waiting(centres, false, false, false, 0, released, news, arrival);
  }

  Waiting forgotten() {
    return new Waiting(0, notReachable, held, memoryFull, 0, released, news, arrival);
  }

  Waiting withoutAlerts() {
    return new Waiting(centres, notReachable, held, memoryFull, 0, 0, news, arrival);
  }

  /**
   * Whether this allows every alert that the other does, and demands no more. That stays so through
   * any step, since no step reads {@link #due} or {@link #released} except to carry them on.
   */
  boolean coversAlertsOf(Waiting other) {
    return (due & ~other.due) == 0 && (other.released & ~released) == 0;
  }

  private Waiting withCentres(int next) {
    return new Waiting(next, notReachable, held, memoryFull, due, released, news, arrival);
  }
}
