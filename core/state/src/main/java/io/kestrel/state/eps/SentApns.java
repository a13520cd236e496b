package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.tariff.SharedItem;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which MMEs were ever sent the APNs that a sweep withdraws. That depends on the visited network
 * and on one feature, and the former tariff is gone by the time that the sweep comes to a row.
 */
final class SentApns {
  private final Map<Long, Boolean> sent = new TreeMap<>();

  /** The rows that have come to their MME since the last change, and so have nothing outdated. */
  final BitSet arrivals = new BitSet();

  /** Call it with the APN and the agreement as they were before the change. */
  void note(ServingNode mme, Apn apn, @Nullable SharedItem agreement) {
    List<String> allowed =
        agreement == null || mme.visitedPlmn() == ServingNode.NO_PLMN
            ? List.of()
            : agreement.conditionsIn(Digits.unpack(mme.visitedPlmn())).list(Attribute.ALLOWED_APNS);
    sent.merge(
        keyOf(mme, apn.contextId()),
        (allowed.isEmpty() || allowed.contains(apn.name().toLowerCase(Locale.ROOT)))
            && (takesNonIp(mme) || !apn.isNonIp()),
        Boolean::logicalOr);
  }

  Withdrawn narrow(Withdrawn change, int row, @Nullable ServingNode mme) {
    if (arrivals.get(row)) {
      return Withdrawn.NOTHING;
    }
    return mme == null || sent.isEmpty()
        ? change
        : new Withdrawn(
            change.flags(),
            change.contexts().stream()
                .filter(id -> sent.getOrDefault(keyOf(mme, id), true))
                .toList());
  }

  boolean isEmpty() {
    return sent.isEmpty();
  }

  void clear() {
    sent.clear();
    arrivals.clear();
  }

  List<Encodable> saved() {
    return sent.entrySet().stream()
        .map(each -> each.getKey() << 1 | (each.getValue() ? 1 : 0))
        .<Encodable>map(bits -> out -> out.putLong(bits))
        .toList();
  }

  void load(Decoder in) {
    in.getAll(Decoder::getLong).forEach(bits -> sent.put(bits >> 1, (bits & 1) != 0));
  }

  private static long keyOf(ServingNode mme, int contextId) {
    return ((long) mme.visitedPlmn() << 1 | (takesNonIp(mme) ? 1 : 0)) << Integer.SIZE
        | Integer.toUnsignedLong(contextId);
  }

  private static boolean takesNonIp(ServingNode mme) {
    return (mme.features() & TariffFeatures.NON_IP_APNS) != 0;
  }
}
