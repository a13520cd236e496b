package io.kestrel.store;

/**
 * Pairs of numbers that live as long as a {@link Witness}, and take memory only while they are
 * needed. Each area is an array of its own, in which a pair of zeros is an empty place.
 */
public interface Spill {
  /** Has no room. */
  Spill NONE =
      new Spill() {
        @Override
        public boolean put(int area, int place, long head, long body) {
          return false;
        }

        @Override
        public void forEach(int area, Reader reader) {}

        @Override
        public void clear(int area) {}
      };

  interface Reader {
    void accept(long head, long body);
  }

  /** Replaces a pair in one step. Returns false if the machine cannot spare the memory. */
  boolean put(int area, int place, long head, long body);

  /** Goes through the places that are not empty, from the lowest up. */
  void forEach(int area, Reader reader);

  void clear(int area);
}
