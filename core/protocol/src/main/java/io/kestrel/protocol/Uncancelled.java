package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/** The subscribers for each of which a peer is owed the same. */
public record Uncancelled(Debt debt, List<Long> imsis) implements Encodable {
  /**
   * In the place of the MMEs that the Reset of a range will find. No real host ends so (RFC 2606).
   */
  public static final Host AT_RESET = new Host("at-reset.invalid", "invalid");

  /** The same for a SIM that is to lose its service whatever its record says by then. */
  public static final Host REVOKED_AT_RESET = new Host("revoked-at-reset.invalid", "invalid");

  /** The same for a replaced SIM that another HSS may have attached. It came with level 9. */
  public static final Host REPLACED_AT_RESET = new Host("replaced-at-reset.invalid", "invalid");

  /** Among a restore's MMEs, it stands for those that only another HSS has known. */
  public static final Host OF_FORMER_HSS = new Host("of-former-hss.invalid", "invalid");

  /** They were cut off or barred, and the MME has yet to confirm it. */
  public Uncancelled(Host mme, List<Long> imsis) {
    this(new Debt(mme, Debt.Cause.CUT_OFF), imsis);
  }

  public boolean isCutOff() {
    return debt.cause() == Debt.Cause.CUT_OFF || debt.cause() == Debt.Cause.OLD_SIM_CUT_OFF;
  }

  /** That of a cut-off. */
  public Host mme() {
    return debt.peer();
  }

  public static boolean awaitsReset(Host mme) {
    return mme.key() == AT_RESET.key()
        || mme.key() == REVOKED_AT_RESET.key()
        || mme.key() == REPLACED_AT_RESET.key();
  }

  public static Uncancelled decode(Decoder in) {
    return new Uncancelled(Debt.decode(in), in.getAll(Decoder::getLong));
  }

  @Override
  public void encode(Encoder out) {
    out.put(debt).putAll(imsis, out::putLong);
  }
}
