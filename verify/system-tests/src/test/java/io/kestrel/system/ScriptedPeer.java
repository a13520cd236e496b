package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Vector;
import io.kestrel.check.Range;
import io.kestrel.check.Sims;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabShape;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A peer of one site that sends just what its test says, where a load leaves that to chance. It
 * answers none of the agent's requests, so its notices stay owed.
 */
final class ScriptedPeer implements AutoCloseable {
  private static final int EUTRAN = 1004;
  private static final int INITIAL_ATTACH_OVER_S6A = 0x22;
  private static final Set<Result> TRY_AGAIN =
      Set.of(Result.TOO_BUSY, Result.UNABLE_TO_DELIVER, Result.AUTHENTICATION_DATA_UNAVAILABLE);

  /** A host that connects again must not repeat an End-to-End id. */
  private static final AtomicInteger IDS = new AtomicInteger();

  final String host;

  private final Socket socket;

  ScriptedPeer(OperatedLab lab, int site, String host, int application) throws IOException {
    this.host = host;
    int port = new Lab(lab.dir).folder().cluster().agent(site, 1).diameterAddress().port();
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
    socket.setTcpNoDelay(true);
    Message answer =
        ask(begin(Command.CAPABILITIES_EXCHANGE).putInt32(Avp.AUTH_APPLICATION_ID, application));
    assertThat(Result.of(answer)).isEqualTo(Result.SUCCESS);
  }

  static ScriptedPeer mme(OperatedLab lab, int site, String name) throws IOException {
    return new ScriptedPeer(lab, site, name + "." + LabShape.REALM, Application.S6A.id());
  }

  /** An MME of that name registers the first so many test subscribers, and leaves. */
  static void registerAll(OperatedLab lab, String name, int subscribers) throws Exception {
    try (var mme = mme(lab, 0, name)) {
      for (int subscriber = 0; subscriber < subscribers; subscriber++) {
        mme.register(TestSubscribers.imsi(subscriber));
      }
    }
  }

  /** What a test subscriber's card reads in an AIA's first vector, or {@link Sims#FORGED}. */
  static long sqnOf(int subscriber, Message aia) {
    AvpReader fields =
        aia.avps().require(Avp.AUTHENTICATION_INFO).group().require(Avp.E_UTRAN_VECTOR).group();
    ByteBuffer vector = ByteBuffer.allocate(Vector.BYTES);
    for (Avp field : List.of(Avp.RAND, Avp.XRES, Avp.AUTN, Avp.KASME)) {
      vector.put(fields.require(field).octets());
    }
    return new Sims(new Range(subscriber, 1), 1, Sims.NO_AGE_LIMIT)
        .verify(subscriber, TestSubscribers.PLMN, vector.array(), 0);
  }

  /** One AIR, whatever its answer. */
  Message air(String imsi) throws IOException {
    return ask(
        beginS6a(Command.AUTHENTICATION_INFORMATION, imsi)
            .beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
            .putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, 1)
            .endGroup());
  }

  Message authenticate(String imsi) throws Exception {
    return succeed(() -> air(imsi));
  }

  void register(String imsi) throws Exception {
    succeed(() ->
        ask(
            beginS6a(Command.UPDATE_LOCATION, imsi)
                .putInt32(Avp.RAT_TYPE, EUTRAN)
                .putInt32(Avp.ULR_FLAGS, INITIAL_ATTACH_OVER_S6A)));
  }

  /** One SRR, whatever its answer. */
  Result route(String msisdn) throws IOException {
    return Result.of(
        ask(
            beginSession(Command.SEND_ROUTING_INFO_FOR_SM)
                .putTbcd(Avp.MSISDN, msisdn)
                .putTbcd(Avp.SC_ADDRESS, "2")));
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** As a phone does, it comes again after a refusal that says so. */
  private static Message succeed(Callable<Message> request) throws Exception {
    var answer = new AtomicReference<Message>();
    OperatedLab.await(
        "the site is not busy",
        () -> {
          answer.set(request.call());
          return !TRY_AGAIN.contains(Result.of(answer.get()));
        });
    assertThat(Result.of(answer.get())).isEqualTo(Result.SUCCESS);
    return answer.get();
  }

  private MessageWriter beginS6a(Command command, String imsi) {
    return beginSession(command)
        .putText(Avp.USER_NAME, imsi)
        .putInt24(Avp.VISITED_PLMN_ID, TestSubscribers.PLMN);
  }

  private MessageWriter beginSession(Command command) {
    return begin(command)
        .putText(Avp.SESSION_ID, host)
        .putNoStateMaintained()
        .putText(Avp.DESTINATION_REALM, LabShape.REALM);
  }

  private MessageWriter begin(Command command) {
    int id = IDS.incrementAndGet();
    return new MessageWriter()
        .beginRequest(command, id, id)
        .putText(Avp.ORIGIN_HOST, host)
        .putText(Avp.ORIGIN_REALM, LabShape.REALM);
  }

  private Message ask(MessageWriter request) throws IOException {
    socket.getOutputStream().write(request.end().toBytes());
    var message = new Message();
    do {
      byte[] head = socket.getInputStream().readNBytes(4);
      byte[] whole = Arrays.copyOf(head, Message.lengthAt(head, 0));
      socket.getInputStream().readNBytes(whole, 4, whole.length - 4);
      message.wrap(whole, 0);
    } while (message.isRequest());
    return message;
  }
}
