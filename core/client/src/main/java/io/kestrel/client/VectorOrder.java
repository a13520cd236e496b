package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Finds vectors that later ones have overtaken, and that the card would therefore refuse. Another
 * site's come by two ways: on its own link, and through our site's shard. The steps of a walk come
 * from every site on one IND.
 */
final class VectorOrder {
  private record Slot(long imsi, int ind) {}

  private record Passed(long seq, long count) {}

  private final int homeSite;

  /** In the order of their counts. */
  private final SequencedMap<Slot, Passed> latest = new LinkedHashMap<>();

  private long passed;

  VectorOrder(int homeSite) {
    this.homeSite = homeSite;
  }

  /** How many answers with such vectors have passed. */
  long passed() {
    return passed;
  }

  boolean cannotBeOvertaken(int site, int ind) {
    return site == homeSite && ind != Answer.Vectors.SPARE_IND;
  }

  /** Takes an answer as passed on, unless later vectors have been since its attempt began. */
  boolean passes(Call call, Answer answer) {
    if (!(answer instanceof Answer.Vectors vectors)
        || cannotBeOvertaken(vectors.site(), vectors.ind())
        || !(call.request instanceof Request.Authenticate air)) {
      return true;
    }
    var slot = new Slot(air.imsi(), vectors.ind());
    Passed last = latest.get(slot);
    if (last != null && last.count > call.passedAtAttempt && last.seq > vectors.firstSeq()) {
      return false;
    }
    latest.putLast(slot, new Passed(vectors.firstSeq(), ++passed));
    return true;
  }

  /** Forgets what passed before the oldest unanswered call began, when so many had. */
  void forgetBefore(long count) {
    while (!latest.isEmpty() && latest.firstEntry().getValue().count <= count) {
      latest.pollFirstEntry();
    }
  }
}
