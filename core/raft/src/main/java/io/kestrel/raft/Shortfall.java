package io.kestrel.raft;

/** Why a replica's report may not show all that its site has acknowledged. */
public enum Shortfall {
  NONE,
  /** A silent sibling may have taken its place. A lost or old disk can have forgotten that. */
  MAY_BE_OUTLIVED,
  /** Its witness knows of more than any log in reach has, or a sibling's disk may hold more. */
  LACKING
}
