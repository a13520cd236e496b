package io.kestrel.client;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.UdmRequest;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The calls of a 5G core. An AMF takes any error for an invalid SIM, so they are repeated for as
 * long as their sender waits, each time with their true age.
 */
public final class UdmCalls {
  private static final long FIRST_PAUSE_NANOS = 50_000_000;
  private static final long LAST_PAUSE_NANOS = 400_000_000;
  private static final int MAX_AMFS = 4096;

  /** One subscription does not show that all else in its callback is the same for every phone. */
  private record Habit(String template, long firstImsi, boolean shared) {}

  private final NodeClient client;

  /**
   * By instance id, the template with which each AMF has subscribed. Its registrations bring that
   * along, so its further subscriptions need no entry of their own.
   */
  private final Map<String, Habit> dataCallbacks = new HashMap<>();

  public UdmCalls(NodeClient client) {
    this.client = client;
  }

  /** Has the shards send their notices for any AMF by this connection, and no others. */
  public void carryNotices(long connection) {
    client.reaches(connection, ToNode.Reaches.NUDM);
    client.reaches(connection, ToNode.Reaches.NO_S6A);
    client.reaches(connection, ToNode.Reaches.NO_S6C);
    client.reaches(connection, ToNode.Reaches.ANY_HOST);
  }

  /**
   * Gives what the subscription says to a request that has just arrived, or else FATE_UNKNOWN. The
   * sender must then get no answer at all. No attempt begins after the deadline.
   */
  public void call(UdmRequest request, long deadlineNanos, Consumer<Answer> done) {
    attempt(completed(request), client.nowNanos(), deadlineNanos, FIRST_PAUSE_NANOS, done);
  }

  private void attempt(
      UdmRequest request,
      long arrivedNanos,
      long deadlineNanos,
      long pauseNanos,
      Consumer<Answer> done) {
    Consumer<Answer> ended =
        answer -> {
          if (!(answer instanceof Answer.Refused(Refusal reason)) || isVerdict(reason)) {
            learn(request, answer);
            done.accept(answer);
          } else if (hasYielded(reason) || deadlineNanos - client.nowNanos() <= pauseNanos) {
            done.accept(Refusal.FATE_UNKNOWN.answer());
          } else {
            long next = Math.min(2 * pauseNanos, LAST_PAUSE_NANOS);
            client.after(
                pauseNanos, () -> attempt(request, arrivedNanos, deadlineNanos, next, done));
          }
        };
    if (!client.level().atLeast(Level.V9)) {
      client.after(0, () -> ended.accept(Refusal.BUSY.answer())); // An older node cannot read it.
      return;
    }
    long nowNanos = client.nowNanos();
    client.call(
        request instanceof UdmRequest.Write write
            ? write.with(write.sent().olderBy(Math.max(0, nowNanos - arrivedNanos)))
            : request,
        nowNanos,
        ended);
  }

  private static boolean isVerdict(Refusal reason) {
    return reason.deniesService()
        || reason == Refusal.NOT_SERVING_NODE
        || reason == Refusal.SMS_NOT_SUBSCRIBED
        || reason == Refusal.OUT_OF_BOUNDS;
  }

  /** A later request has taken effect, so every further attempt would yield too. */
  private static boolean hasYielded(Refusal reason) {
    return reason == Refusal.STRAGGLER || reason == Refusal.OLD_COPY;
  }

  private UdmRequest completed(UdmRequest request) {
    if (request instanceof UdmRequest.RegisterAmf put) {
      Habit habit = dataCallbacks.get(put.amf().instanceId());
      return habit == null || !habit.shared
          ? put
          : put.by(put.amf().withDataCallback(habit.template));
    }
    return request;
  }

  private void learn(UdmRequest request, Answer answer) {
    if (request instanceof UdmRequest.Subscribe post && answer instanceof Answer.Done) {
      String template = Amf.template(post.imsi(), post.callback());
      if (dataCallbacks.size() >= MAX_AMFS) {
        dataCallbacks.clear();
      }
      String id = post.instanceId().toLowerCase(Locale.ROOT);
      Habit last = dataCallbacks.get(id);
      if (last == null || !last.template.equals(template)) {
        dataCallbacks.put(id, new Habit(template, post.imsi(), false));
      } else if (last.firstImsi != post.imsi() && Amf.isTemplate(template)) {
        dataCallbacks.put(id, new Habit(template, last.firstImsi, true));
      }
    }
  }
}
