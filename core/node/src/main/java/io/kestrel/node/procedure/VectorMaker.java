package io.kestrel.node.procedure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.aka.AuthenticationCentre;
import io.kestrel.aka.Sqn;
import io.kestrel.aka.Vector;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.VectorsReply;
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

  /** Writes an AUSF's vector as its answer. */
  void writeForFiveG(Encoder out, int network, int site, long seq, int ind) {
    int at = VectorsReply.put(out, site, ind, seq, Vector.FIVE_G_BYTES, 0);
    centre.fiveGVector(Sqn.of(seq, ind), amf, network, out.array(), at);
  }

  /** Writes an MME's vectors as their answer. */
  void write(
      Encoder out, int eutran, int utran, int visitedPlmn, int site, long firstSeq, int ind) {
    int at =
        VectorsReply.put(out, site, ind, firstSeq, eutran * Vector.BYTES, utran * Vector.BYTES);
    compute(eutran, utran, visitedPlmn, "", firstSeq, ind, out.array(), at);
  }

  /** The answer is valid until the next call. */
  Answer make(Request.Authenticate air, int site, long firstSeq, int ind) {
    if (air.hostKey() == Request.Authenticate.FIVE_G_HOST) {
      centre.fiveGVector(Sqn.of(firstSeq, ind), amf, air.visitedPlmn(), vectors, 0);
      return new Answer.Vectors(vectors, 0, Vector.FIVE_G_BYTES, 0, site, ind, firstSeq);
    }
    int eutran = air.eutranVectors();
    int utran = air.utranVectors();
    String accessNetwork = air.eap() == null ? "" : air.eap().accessNetwork();
    compute(eutran, utran, air.visitedPlmn(), accessNetwork, firstSeq, ind, vectors, 0);
    return new Answer.Vectors(
        vectors, 0, eutran * Vector.BYTES, utran * Vector.BYTES, site, ind, firstSeq);
  }

  private void compute(
      int eutran,
      int utran,
      int visitedPlmn,
      String accessNetwork,
      long firstSeq,
      int ind,
      byte[] into,
      int start) {
    centre.eutranVectors(Sqn.of(firstSeq, ind), eutran, amf, visitedPlmn, into, start);
    for (int i = eutran; i < eutran + utran; i++) {
      long sqn = Sqn.of(firstSeq + i, ind);
      int at = start + i * Vector.BYTES;
      if (accessNetwork.isEmpty()) {
        centre.utranVector(sqn, amf, into, at);
      } else {
        centre.akaPrimeVector(sqn, amf, accessNetwork.getBytes(UTF_8), into, at);
      }
    }
  }
}
