package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SubscriberState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** Finds the subscribers that have numbers or static addresses. */
final class Claimants {
  private Claimants() {}

  /**
   * A claim outlives its use, so the record has the last word. And a claim moves in a swap, so a
   * key is free only if its claim stood still while the record lacked it.
   */
  static Map<Long, SubscriberState> of(
      Cluster cluster, List<Long> keys, LongFunction<Provision.Get> get) {
    Map<Long, SubscriberState> holders = new HashMap<>();
    Map<Long, Answer.Claim> followed = new HashMap<>();
    for (List<Long> open = keys; !open.isEmpty(); ) {
      Iterator<Answer> claims =
          cluster
              .askAll(open.stream().map(key -> new Request.FindNumber(key, true)).toList())
              .iterator();
      List<Long> moved = new ArrayList<>();
      List<Provision.Get> gets = new ArrayList<>();
      for (long key : open) {
        Answer.Claim claim = Refusals.expect(claims.next(), Answer.Claim.class);
        if (claim.imsi() != Digits.NONE && !claim.equals(followed.put(key, claim))) {
          moved.add(key);
          gets.add(get.apply(claim.imsi()));
        }
      }
      Iterator<Answer> records = cluster.askAll(gets).iterator();
      for (long key : moved) {
        Answer answer = records.next();
        if (!(answer instanceof Answer.Missing)) {
          SubscriberState state = Refusals.expect(answer, Answer.Found.class).state();
          if (state.subscriber().claimedKeys().contains(key)) {
            holders.put(key, state);
          }
        }
      }
      moved.removeIf(holders::containsKey);
      open = moved;
    }
    return holders;
  }
}
