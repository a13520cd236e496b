package io.kestrel.check;

/** Consecutive numbers of subscribers or of MMEs. */
public record Range(int first, int count) {
  public Range {
    if (first < 0 || count < 0 || (long) first + count > TestSubscribers.MAX_COUNT) {
      throw new IllegalArgumentException(count + " numbers from " + first + " are out of range");
    }
  }

  public boolean contains(int number) {
    return number >= first && number - first < count;
  }

  /** One of several nearly equal parts that cover this range. */
  public Range part(int index, int parts) {
    int from = (int) ((long) count * index / parts);
    int to = (int) ((long) count * (index + 1) / parts);
    return new Range(first + from, to - from);
  }
}
