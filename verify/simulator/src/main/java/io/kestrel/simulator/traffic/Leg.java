package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.cluster.AgentHost.REALM;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.simulator.world.Socket;
import io.kestrel.simulator.world.World;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A client's end of one Diameter connection. */
final class Leg {
  private static final int HOP_BY_HOP_OFFSET = 12;

  private final World world;
  private final Socket socket;
  private final String host;
  private final BiConsumer<Leg, Message> onRequest;
  private final Map<Integer, Consumer<@Nullable Message>> pending = new LinkedHashMap<>();
  private final Map<Integer, Consumer<Message>> abandoned = new HashMap<>();
  private final ToLongFunction<Message> delayNanos;
  private int lastHopByHopId;
  private boolean open;

  Leg(
      World world,
      Socket socket,
      String host,
      int application,
      ToLongFunction<Message> delayNanos,
      BiConsumer<Leg, Message> onRequest) {
    this.world = world;
    this.socket = socket;
    this.host = host;
    this.delayNanos = delayNanos;
    this.onRequest = onRequest;
    socket.listen(bytes -> arrive(new Message().wrap(bytes, 0)), () -> world.after(0, this::end));
    MessageWriter capabilities =
        new MessageWriter()
            .beginRequest(Command.CAPABILITIES_EXCHANGE, 0, 0)
            .putText(Avp.ORIGIN_HOST, host)
            .putText(Avp.ORIGIN_REALM, REALM)
            .putAddress(Avp.HOST_IP_ADDRESS, new byte[4])
            .putInt32(Avp.VENDOR_ID, 0)
            .putText(Avp.PRODUCT_NAME, "simulator")
            .putInt32(Avp.AUTH_APPLICATION_ID, application);
    request(capabilities.end().toBytes(), Mme.PATIENT_NANOS, this::onCapabilities);
  }

  boolean isOpen() {
    return open && !socket.isClosed();
  }

  Socket socket() {
    return socket;
  }

  /** The answer is null after the timeout, or if the connection is lost. */
  void request(byte[] request, long timeoutNanos, Consumer<@Nullable Message> done) {
    request(request, timeoutNanos, done, _ -> {});
  }

  /** {@code late} gets an answer that comes after all. */
  void request(
      byte[] request, long timeoutNanos, Consumer<@Nullable Message> done, Consumer<Message> late) {
    int id = ++lastHopByHopId;
    pending.put(id, done);
    ByteBuffer.wrap(request).putInt(HOP_BY_HOP_OFFSET, id);
    socket.send(request);
    world.after(
        timeoutNanos,
        () -> {
          if (pending.remove(id) != null) {
            abandoned.put(id, late);
            done.accept(null);
          }
        });
  }

  /** How a peer answers: whether it names its features when asked, and how late. */
  record Manner(boolean namesFeatures, long maxDelayNanos) {
    static final Manner USUAL = new Manner(true, 0);
  }

  void answer(Message request, String origin, Result result) {
    answer(request, origin, result, Manner.USUAL);
  }

  void answer(Message request, String origin, Result result, Manner manner) {
    Envelope envelope = Envelope.of(request);
    MessageWriter out =
        Messages.putOrigin(envelope.beginAnswer(new MessageWriter(), result), origin);
    if (manner.namesFeatures && request.avps().find(Avp.SUPPORTED_FEATURES)) {
      Messages.putFeatures(out);
    }
    byte[] answer = envelope.endAnswer(out).end().toBytes();
    if (manner.maxDelayNanos == 0) {
      socket.send(answer);
    } else {
      world.after(world.random().nextLong(manner.maxDelayNanos), () -> socket.send(answer));
    }
  }

  private void onCapabilities(@Nullable Message answer) {
    open = answer != null && Result.of(answer).isSuccess();
    if (!open) {
      socket.reset();
    }
  }

  private void arrive(Message message) {
    long nanos = delayNanos.applyAsLong(message);
    if (nanos == 0) {
      receive(message);
    } else {
      world.after(nanos, () -> receive(message));
    }
  }

  private void receive(Message message) {
    world.traceMessage(() -> socket.peer() + " " + Messages.describe(message));
    if (!message.isRequest()) {
      Consumer<@Nullable Message> done = pending.remove(message.hopByHopId());
      if (done != null) {
        done.accept(message);
      } else if (abandoned.containsKey(message.hopByHopId())) {
        abandoned.remove(message.hopByHopId()).accept(message);
      }
    } else if (message.applicationId() == Application.BASE.id()) {
      open &= message.command() != Command.DISCONNECT_PEER;
      answer(message, host, Result.SUCCESS);
    } else {
      onRequest.accept(this, message);
    }
  }

  private void end() {
    List<Consumer<@Nullable Message>> lost = List.copyOf(pending.values());
    pending.clear();
    lost.forEach(done -> done.accept(null));
  }
}
