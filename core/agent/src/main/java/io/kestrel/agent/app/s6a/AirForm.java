package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.Form;
import io.kestrel.agent.app.Particulars;
import io.kestrel.agent.border.VisitedNetwork;
import io.kestrel.client.FlatCalls;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.AirCall;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.VectorsReply;
import org.jspecify.annotations.Nullable;

/** The AIRs that are like one which had no AUTS. */
final class AirForm extends Form {

  private final S6aAnswers answers;
  private final VisitedNetwork visited;
  private final boolean roaming;
  private final long hostKey;
  private final int eutranVectors;
  private final int utranVectors;
  private final int abroad;
  private final int sendersNetwork;

  AirForm(Request.Authenticate model, VisitedNetwork visited, S6aAnswers answers) {
    this.answers = answers;
    this.visited = visited;
    roaming = visited.isAbroadFor(model.imsi());
    hostKey = model.hostKey();
    eutranVectors = model.eutranVectors();
    utranVectors = model.utranVectors();
    abroad = model.abroad();
    sendersNetwork = model.sendersNetwork();
  }

  @Override
  public boolean fits(Gist gist, Message request, Particulars particulars) {
    particulars.vectors =
        gist.has(Gist.Part.EUTRAN_VECTORS)
            ? S6aFields.vectorsFor(gist.int32(Gist.Part.EUTRAN_VECTORS, request))
            : eutranVectors;
    return visited.isAbroadFor(particulars.imsi) == roaming;
  }

  @Override
  public long fetch() {
    return hostKey;
  }

  @Override
  public void putRequest(Encoder out, Particulars air) {
    AirCall.put(
        out, air.imsi, hostKey, visited.plmn(), air.vectors, utranVectors, abroad, sendersNetwork);
  }

  @Override
  public @Nullable Result read(Decoder answer, FlatCalls calls) {
    if (!answer.takeIf(VectorsReply.TAG)) {
      return null;
    }
    VectorsReply vectors = answers.app().vectors.read(answer);
    return calls.areInOrder(vectors.site, vectors.ind) ? Result.SUCCESS : null;
  }

  @Override
  public void putBody(MessageWriter out, Decoder answer) {
    VectorsReply vectors = answers.app().vectors;
    answers.putAia(out, answer.array(), vectors.start, vectors.eutranBytes, vectors.utranBytes);
  }
}
