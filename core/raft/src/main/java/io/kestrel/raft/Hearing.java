package io.kestrel.raft;

/** What the direct link says of another site's replica, from the best news to the worst. */
public enum Hearing {
  HEARD,

  /** It will be lost by the time that a message has reached the third site, unless it speaks. */
  FADING,

  /** Its link has closed, or has been silent for longer than a lost packet or a pause explains. */
  LOST
}
