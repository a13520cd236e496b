package io.kestrel.state.eps;

import java.util.List;

/** What reads of many subscribers must know of those that a bug has hit. */
public interface Withholding {
  /** Those that are set aside or unreadable. */
  List<Long> withheld();

  boolean isUnreadable(long imsi);

  /** Those whose withholding a later entry than this one has ended. */
  List<Long> releasedAfter(long index);
}
