package io.kestrel.load.peer;

/** How an MME treats 3002 and 3004. None repeats a request that got 5012 or 4181. */
public enum Make {
  /** It tries another site (RFC 6733 7.1.3), and then lets the phone try again. */
  STANDARD,
  /** It tries no other site, and after 3004 sends the phone away with cause #42. */
  OPEN5GS
}
