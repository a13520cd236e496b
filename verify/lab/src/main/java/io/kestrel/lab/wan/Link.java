package io.kestrel.lab.wan;

/** The link between two sites, which is the same in both directions. */
public record Link(int lower, int higher) {
  public static Link between(int site, int other) {
    return new Link(Math.min(site, other), Math.max(site, other));
  }
}
