package io.kestrel.udm;

import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.DeliverHead;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.ToNode;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import io.kestrel.udm.http.JsonOut;
import io.kestrel.udm.http.Problem;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends the notices that shards ask for, and reports how each copy ended. One that may still reach
 * its AMF is not reported, and so ends only when its entry is quiet.
 */
final class Callbacks {
  /** The statuses by which an AMF asks for a later try. */
  private static final Set<Integer> BUSY = Set.of(408, 429, 503);

  private final Surroundings world;

  Callbacks(Surroundings world) {
    this.world = world;
  }

  void deliver(Link shard, DeliverHead head, Notice.ToAmf notice) {
    int partition = head.partition;
    long copyId = head.copyId;
    Consumer<CopyOutcome> report =
        outcome -> shard.send(new ToNode.Delivered(partition, copyId, outcome));
    boolean isUpdate = notice instanceof Notice.AmfUpdate;
    if (!world.isOurs(head.imsi)) {
      report.accept(isUpdate ? CopyOutcome.ACCEPTED : CopyOutcome.HELD);
      return;
    }
    URI uri;
    try {
      uri = world.requireAllowed(notice.uri());
    } catch (Problem _) {
      report.accept(CopyOutcome.UNWRITTEN); // The list has changed, or came with another cluster.
      return;
    }
    world.send(
        isUpdate ? "data_change" : "deregistration",
        head.imsi,
        new HttpSender.Outgoing("POST", uri, bodyOf(notice, head.imsi)),
        head.deadlineNanos,
        response -> {
          if (response.status() == HttpResponse.UNSENT.status()) {
            report.accept(CopyOutcome.UNWRITTEN);
          } else if (response.isSuccess() || response.status() == 404) {
            report.accept(CopyOutcome.ACCEPTED); // An AMF that lacks the phone has nothing to drop.
          } else if (response.isAnswer()) {
            world.log.add(
                "The AMF at "
                    + uri.getRawAuthority()
                    + " answers a notice with "
                    + response.status());
            report.accept(outcomeOf(response.status(), isUpdate));
          }
        });
  }

  /** A change can give way to a deregistration, which has nothing to give way to. */
  private CopyOutcome outcomeOf(int error, boolean isUpdate) {
    if (!world.isAt(Level.V10)) {
      return CopyOutcome.REFUSED;
    }
    if (BUSY.contains(error)) {
      return isUpdate ? CopyOutcome.REFUSED : CopyOutcome.BUSY;
    }
    return isUpdate ? CopyOutcome.REJECTED : CopyOutcome.REFUSED;
  }

  private static byte[] bodyOf(Notice.ToAmf notice, long imsi) {
    return JsonOut.ofObject(out -> {
      switch (notice) {
        case Notice.AmfDeregistration end ->
            out.put("deregReason", end.reason().text).put("accessType", "3GPP_ACCESS");
        case Notice.AmfUpdate update ->
            putChanges(out, new SubscriptionData(update.subscription(), out), imsi);
      }
    });
  }

  /**
   * A ModificationNotification that replaces am-data whole, since a copy may be lost. Open5GS
   * refuses one that also names another resource.
   */
  private static void putChanges(JsonOut out, SubscriptionData data, long imsi) {
    String resource = ServiceOperation.Service.SDM.root + UeIds.supi(imsi) + "/am-data";
    Consumer<String> change =
        op ->
            out.put("op", op)
                .name("path")
                .text("")
                .object("newValue", _ -> data.changedAccessAndMobility());
    out.objects(
        "notifyItems",
        List.of(resource),
        id -> out.put("resourceId", id).objects("changes", List.of("REPLACE"), change));
  }
}
