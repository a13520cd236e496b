package io.kestrel.agent.messages;

import io.kestrel.aka.Vector;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;

/**
 * A request's SIP-Auth-Data-Item, and those of an answer (TS 29.229 6.3.13). Cx and SWx share it.
 */
public record AuthDataItem(String scheme, byte[] resynchronisation) {
  public static final AuthDataItem NONE = new AuthDataItem("", new byte[0]);

  private static final int BLOCK_BYTES = 16;
  private static final int MAX_SCHEME_BYTES = 320;

  public static AuthDataItem read(AvpReader members) {
    String scheme = NONE.scheme;
    byte[] resynchronisation = NONE.resynchronisation;
    while (members.next()) {
      switch (members.avp()) {
        case SIP_AUTHENTICATION_SCHEME -> {
          if (members.dataLength() == 0 || members.dataLength() > MAX_SCHEME_BYTES) {
            throw members.failure(Result.INVALID_AVP_VALUE);
          }
          scheme = members.text();
        }
        case SIP_AUTHORIZATION -> {
          members.requireLength(Vector.RESYNCHRONISATION_BYTES);
          resynchronisation = members.octets();
        }
        default -> members.ignore();
      }
    }
    return new AuthDataItem(scheme, resynchronisation);
  }

  /** For the {@link Vector} at this offset. */
  public static MessageWriter putMembers(MessageWriter out, String scheme, byte[] vectors, int at) {
    int challenge =
        out.putText(Avp.SIP_AUTHENTICATION_SCHEME, scheme)
            .reserveOctets(Avp.SIP_AUTHENTICATE, 2 * BLOCK_BYTES);
    System.arraycopy(vectors, at, out.array(), challenge, BLOCK_BYTES);
    System.arraycopy(vectors, at + Vector.AUTN, out.array(), challenge + BLOCK_BYTES, BLOCK_BYTES);
    return out.putOctets(
            Avp.SIP_AUTHORIZATION, vectors, at + Vector.XRES, Vector.AUTN - Vector.XRES)
        .putOctets(Avp.CONFIDENTIALITY_KEY, vectors, at + Vector.KEYS, BLOCK_BYTES)
        .putOctets(Avp.INTEGRITY_KEY, vectors, at + Vector.KEYS + BLOCK_BYTES, BLOCK_BYTES);
  }
}
