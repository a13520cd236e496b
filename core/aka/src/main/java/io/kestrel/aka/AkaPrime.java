package io.kestrel.aka;

/** Derives CK' and IK' for EAP-AKA' (TS 33.402 Annex A.2). One thread reuses an instance. */
final class AkaPrime {
  private final Kdf kdf = new Kdf();

  /** Replaces CK and IK in the vector at this offset. */
  void derive(byte[] accessNetwork, byte[] vector, int offset) {
    byte[] keys =
        kdf.useKeysOf(vector, offset)
            .begin(0x20, accessNetwork)
            .add(vector, offset + Vector.AUTN, Vector.SQN_BYTES)
            .end();
    System.arraycopy(keys, 0, vector, offset + Vector.KEYS, keys.length);
  }
}
