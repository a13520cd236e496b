package io.kestrel.agent.app.s6c;

import io.kestrel.agent.app.Form;
import io.kestrel.agent.app.Particulars;
import io.kestrel.client.FlatCalls;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.RouteReply;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.SrrCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The SRRs that are like one. */
final class SrrForm extends Form implements Form.ByNumber {
  /** The answer in hand. A thread's forms share it. */
  static final class Reply {
    private final RouteReply route = new RouteReply();

    /** Null if it names an MME, as most do. */
    private @Nullable Answer other;
  }

  private final S6cAnswers answers;
  private final Reply reply;
  private final long hostKey;
  private final @Nullable ServiceCentre waitingCentre;
  private final boolean priority;
  private final boolean ofGateway;

  /** {@code waitingCentre} is null unless it asks to be alerted. */
  SrrForm(
      long hostKey,
      @Nullable ServiceCentre waitingCentre,
      boolean priority,
      boolean ofGateway,
      S6cAnswers answers,
      Reply reply) {
    this.hostKey = hostKey;
    this.waitingCentre = waitingCentre;
    this.priority = priority;
    this.ofGateway = ofGateway;
    this.answers = answers;
    this.reply = reply;
  }

  @Override
  public Request requestFor(long imsi, long msisdn) {
    List<ServiceCentre> waiting = waitingCentre == null ? List.of() : List.of(waitingCentre);
    return new Request.RouteSms(imsi, msisdn, waiting, priority, false, ofGateway);
  }

  @Override
  public boolean fits(Gist gist, Message request, Particulars particulars) {
    return true;
  }

  @Override
  public long fetch() {
    return waitingCentre == null ? 0 : waitingCentre.host().fingerprint();
  }

  @Override
  public void putRequest(Encoder out, Particulars srr) {
    SrrCall.put(out, srr.imsi, srr.msisdn, waitingCentre, priority, srr.stores, ofGateway);
  }

  @Override
  public @Nullable Result read(Decoder answer, FlatCalls calls) {
    if (answer.takeIf(RouteReply.TAG)) {
      reply.route.read(answer);
      reply.other = null;
      return Result.SUCCESS;
    }
    Answer other = Answer.decode(answer);
    reply.other = other;
    return other instanceof Answer.Absent
            || other instanceof ServingAnswer.ViaSmsf
            || (other instanceof ServingAnswer.ViaGateway route
                && route.gateway().host().key() != hostKey)
        ? answers.resultOf(other)
        : null;
  }

  @Override
  public void putBody(MessageWriter out, Decoder answer) {
    if (reply.other == null) {
      answers.putSra(out, reply.route);
    } else {
      answers.putBody(out, reply.other);
    }
  }
}
