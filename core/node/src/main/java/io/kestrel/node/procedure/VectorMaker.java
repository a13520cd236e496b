package io.kestrel.node.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.aka.AuthenticationCentre;
import io.kestrel.aka.Sqn;
import io.kestrel.aka.Vector;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.table.SubscriberTable;
import java.util.random.RandomGenerator;

/** Makes the vectors of one AIR at a time, for all of a shard's partitions. */
public final class VectorMaker {
  private final AuthenticationCentre centre;
  private final byte[] keys = new byte[Subscriber.KEYS_BYTES];
  private final byte[] vectors = new byte[2 * Request.Authenticate.MAX_VECTORS * Vector.BYTES];
  private int amf;

  public VectorMaker(RandomGenerator random) {
    centre = new AuthenticationCentre(random);
  }

  void useKeysOf(SubscriberTable subscribers, int row) {
    subscribers.readKeys(row, keys);
    centre.setKeys(keys);
    amf = subscribers.amf(row);
  }

  /** SQN_MS, or -1 if MAC-S is wrong. */
  long sqnOf(byte[] randThenAuts) {
    return centre.sqnOf(randThenAuts);
  }

  /** IMS AKA uses CK and IK as UTRAN does (TS 33.203 6.1.1). */
  byte[] makeForIms(long seq) {
    byte[] vector = new byte[Vector.BYTES];
    centre.utranVector(Sqn.of(seq, ImsRequest.Challenge.IND), amf, vector, 0);
    return vector;
  }

  /** The answer is valid until the next call. */
  Answer make(Request.Authenticate request, int site, long firstSeq, int ind) {
    int eutran = request.eutranVectors();
    centre.eutranVectors(Sqn.of(firstSeq, ind), eutran, amf, request.visitedPlmn(), vectors, 0);
    int eutranBytes = eutran * Vector.BYTES;
    long seq = firstSeq + eutran;
    int at = eutranBytes;
    for (int i = 0; i < request.utranVectors(); i++, at += Vector.BYTES) {
      long sqn = Sqn.of(seq++, ind);
      if (request.eap() == null || request.eap().accessNetwork().isEmpty()) {
        centre.utranVector(sqn, amf, vectors, at);
      } else {
        centre.akaPrimeVector(sqn, amf, request.eap().accessNetwork().getBytes(UTF_8), vectors, at);
      }
    }
    return new Answer.Vectors(vectors, 0, eutranBytes, at - eutranBytes, site, ind, firstSeq);
  }
}
