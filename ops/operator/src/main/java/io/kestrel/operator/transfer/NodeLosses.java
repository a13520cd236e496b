package io.kestrel.operator.transfer;

import io.kestrel.backup.BackupReader;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import java.util.ArrayList;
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

  /** By IMSI, the AMFs that had yet to hear at the end that they are to drop the phone. */
  private final Long2ObjectHashMap<List<Host>> formerAmfs = new Long2ObjectHashMap<>();

  NodeLosses(boolean sameCatalogue, List<Uncancelled> lastDebts) {
    this.sameCatalogue = sameCatalogue;
    for (Uncancelled owed : lastDebts) {
      if (owed.debt().cause().isOfAmf() && owed.debt().cause() != Debt.Cause.AMF_DATA) {
        for (long imsi : owed.imsis()) {
          formerAmfs.computeIfAbsent(imsi, _ -> new ArrayList<>(1)).add(owed.debt().peer());
        }
      }
    }
  }

  void onLatest(Subscriber row, List<NodeRegistration> nodes) {
    users.remove(row.imsi());
    if (!nodes.isEmpty() || formerAmfs.containsKey(row.imsi())) {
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
    if (last == null) {
      return Stream.empty();
    }
    boolean replaced = restored.deleted() || last.keyHash != Hashes.of(row.keys());
    if (!replaced && sameCatalogue && last.serviceHash == serviceHashOf(row)) {
      return Stream.empty();
    }
    List<Host> former = replaced ? formerAmfs.getOrDefault(row.imsi(), List.of()) : List.of();
    return Stream.concat(
        former.stream().map(amf -> new Debt(amf, Debt.Cause.AMF_OLD_SIM)),
        last.nodes.stream()
            .flatMap(node ->
                causesFor(node.kind(), replaced).map(cause -> new Debt(node.host(), cause))));
  }

  /**
   * The cluster owes the first if the node no longer serves, and else the second.
   *
   * @param replaced whether the restore ends the SIM that the node has
   */
  private static Stream<Debt.Cause> causesFor(NodeRegistration.Kind kind, boolean replaced) {
    return switch (kind) {
      case AAA_SERVER -> Stream.of(Debt.Cause.AAA_TERMINATION, Debt.Cause.AAA_PROFILE);
      case AMF ->
          replaced
              ? Stream.of(Debt.Cause.AMF_OLD_SIM)
              : Stream.of(Debt.Cause.AMF_WITHDRAWAL, Debt.Cause.AMF_DATA);
      case IP_SM_GW, SMSF -> Stream.empty();
    };
  }

  private static long serviceHashOf(Subscriber row) {
    return row.withKeys(new byte[0]).withImsData(null).fingerprint();
  }
}
