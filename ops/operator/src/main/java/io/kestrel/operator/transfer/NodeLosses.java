package io.kestrel.operator.transfer;

import io.kestrel.backup.BackupReader;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Subscriber;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** Keeps a restore to an earlier time from taking a subscriber back to an earlier serving node. */
final class NodeLosses {
  /** A subscriber as its nodes had it at the backup's end. */
  private record Known(List<NodeRegistration> nodes, long keyHash, long msisdn, long serviceHash) {}

  private final Long2ObjectHashMap<Known> users = new Long2ObjectHashMap<>();
  private final Map<List<NodeRegistration>, List<NodeRegistration>> shared = new HashMap<>();
  private final boolean sameCatalogue;

  NodeLosses(boolean sameCatalogue) {
    this.sameCatalogue = sameCatalogue;
  }

  void onLatest(Subscriber row, List<NodeRegistration> nodes) {
    users.remove(row.imsi());
    if (!nodes.isEmpty()) {
      users.put(
          row.imsi(),
          new Known(
              shared.computeIfAbsent(nodes, _ -> nodes),
              Hashes.of(row.keys()),
              row.msisdn(),
              serviceHashOf(row)));
    }
  }

  /**
   * Those of the end that may go on serving the row. The cluster drops any that its plan forbids.
   */
  List<NodeRegistration> kept(Subscriber row) {
    Known last = users.get(row.imsi());
    return last == null || last.keyHash != Hashes.of(row.keys())
        ? List.of()
        : last.nodes.stream()
            .filter(node ->
                node.kind() != NodeRegistration.Kind.IP_SM_GW || last.msisdn == row.msisdn())
            .toList();
  }

  /** The cluster takes the RTR if the server no longer has the subscriber, and else the PPR. */
  Stream<Debt> debtsOf(BackupReader.Entry restored) {
    Subscriber row = restored.subscriber();
    Known last = users.get(row.imsi());
    if (last == null
        || (sameCatalogue
            && !restored.deleted()
            && last.keyHash == Hashes.of(row.keys())
            && last.serviceHash == serviceHashOf(row))) {
      return Stream.empty();
    }
    return last.nodes.stream()
        .flatMap(node -> causesFor(node.kind()).map(cause -> new Debt(node.host(), cause)));
  }

  /** The cluster owes the first if the node no longer serves, and else the second. */
  private static Stream<Debt.Cause> causesFor(NodeRegistration.Kind kind) {
    return switch (kind) {
      case AAA_SERVER -> Stream.of(Debt.Cause.AAA_TERMINATION, Debt.Cause.AAA_PROFILE);
      case AMF -> Stream.of(Debt.Cause.AMF_WITHDRAWAL, Debt.Cause.AMF_DATA);
      case IP_SM_GW, SMSF -> Stream.empty();
    };
  }

  private static long serviceHashOf(Subscriber row) {
    return row.withKeys(new byte[0]).withImsData(null).fingerprint();
  }
}
