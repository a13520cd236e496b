package io.kestrel.load.procedure;

import static io.kestrel.load.procedure.Outlines.placeOf;

import io.kestrel.aka.Vector;
import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.BigEndian;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import org.agrona.collections.IntArrayList;

/**
 * Reads the messages that come by the million. One thread uses it. A message that lacks what is
 * wanted throws {@link DiameterException}.
 */
final class Readings {
  private static final int VECTOR_WORDS = Vector.BYTES / Long.BYTES;

  private final Outlines aias = new Outlines(2, Readings::searchAia);
  private final Outlines ulas = new Outlines(1, Readings::searchUla);
  private final Outlines rates = new Outlines(2, Readings::searchRate);
  private final Outlines clrs = new Outlines(0, Readings::searchClr);

  /** Copies an AIA's vectors into the layout of {@link Vector}, and returns their count. */
  int copyVectors(Message aia, int most, byte[] to) {
    int[] words = aias.placesIn(aia);
    if (words.length > most * VECTOR_WORDS) {
      throw new DiameterException(Result.AVP_OCCURS_TOO_MANY_TIMES);
    }
    byte[] bytes = aia.bytes();
    int start = aia.offset();
    for (int i = 0; i < words.length; i++) {
      BigEndian.putLong(to, i * Long.BYTES, BigEndian.getLong(bytes, start + words[i]));
    }
    return words.length / VECTOR_WORDS;
  }

  /**
   * The MSISDN of a ULA that also has APNs, as {@link Identities} packs it. 0 if it is another's.
   */
  long msisdn(Message ula) {
    int[] places = ulas.placesIn(ula);
    return places.length == 0
        ? 0
        : BigEndian.getLong(ula.bytes(), ula.offset() + places[0] - 2) << Short.SIZE >>> Short.SIZE;
  }

  /** The subscriber's rate in a ULA, in bit/s. */
  long downlink(Message ula) {
    int at = ula.offset() + rates.placesIn(ula)[0];
    return Integer.toUnsignedLong(BigEndian.getInt(ula.bytes(), at));
  }

  /** The test subscriber whom a CLR is about, or -1. */
  int subscriber(Message clr) {
    int[] places = clrs.placesIn(clr);
    return places.length == 0 ? -1 : Identities.subscriberAt(clr.bytes(), clr.offset() + places[0]);
  }

  /** The place of each word of each vector. */
  private static int[] searchAia(Message aia) {
    var words = new IntArrayList();
    AvpReader info = aia.avps().require(Avp.AUTHENTICATION_INFO).group();
    while (info.find(Avp.E_UTRAN_VECTOR)) {
      AvpReader vector = info.group();
      addWords(aia, vector.require(Avp.RAND), Vector.XRES, words);
      addWords(aia, vector.require(Avp.XRES), Vector.AUTN - Vector.XRES, words);
      addWords(aia, vector.require(Avp.AUTN), Vector.KEYS - Vector.AUTN, words);
      addWords(aia, vector.require(Avp.KASME), Vector.BYTES - Vector.KEYS, words);
    }
    return words.toIntArray();
  }

  private static void addWords(Message aia, AvpReader avp, int bytes, IntArrayList words) {
    avp.requireLength(bytes);
    for (int at = 0; at < bytes; at += Long.BYTES) {
      words.addInt(placeOf(avp, aia) + at);
    }
  }

  private static int[] searchUla(Message ula) {
    AvpReader data = ula.avps().require(Avp.SUBSCRIPTION_DATA);
    data.group().require(Avp.APN_CONFIGURATION_PROFILE);
    return placeIf(ula, data.group().require(Avp.MSISDN), Identities.NUMBER_BYTES);
  }

  private static int[] searchRate(Message ula) {
    AvpReader ambr = ula.avps().require(Avp.SUBSCRIPTION_DATA).group().require(Avp.AMBR);
    AvpReader rate = ambr.group().require(Avp.MAX_REQUESTED_BANDWIDTH_DL);
    rate.requireLength(Integer.BYTES);
    return new int[] {placeOf(rate, ula)};
  }

  private static int[] searchClr(Message clr) {
    return placeIf(clr, clr.avps().require(Avp.USER_NAME), TestSubscribers.IMSI_DIGITS);
  }

  /** No place, if the AVP has another length. */
  private static int[] placeIf(Message message, AvpReader avp, int length) {
    return avp.dataLength() == length ? new int[] {placeOf(avp, message)} : new int[0];
  }
}
