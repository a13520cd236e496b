package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link Request.RouteSms}.
 *
 * <pre>
 * tag | imsi 8 | msisdn 8 | count 4, no centre or one | priority 1 | mayStore 1 | + ofGateway
 * </pre>
 */
public final class SrrCall {
  public static final int TAG = 5;

  private static final int OF_GATEWAY = 1;

  public long imsi;
  public long msisdn;
  public @Nullable ServiceCentre waitingCentre;
  public boolean priority;
  public boolean mayStore;
  public boolean ofGateway;

  public static void put(
      Encoder out,
      long imsi,
      long msisdn,
      @Nullable ServiceCentre waitingCentre,
      boolean priority,
      boolean mayStore,
      boolean ofGateway) {
    out.putByte(TAG).putLong(imsi).putLong(msisdn).putInt(waitingCentre == null ? 0 : 1);
    if (waitingCentre != null) {
      waitingCentre.encode(out);
    }
    out.putBoolean(priority).putBoolean(mayStore).putAdded(OF_GATEWAY, ofGateway ? 1 : 0, 0);
  }

  public SrrCall read(Decoder in) {
    imsi = in.getLong();
    msisdn = in.getLong();
    waitingCentre =
        switch (in.getInt()) {
          case 0 -> null;
          case 1 -> ServiceCentre.decode(in);
          default -> throw new MalformedException("an SRR names more than one centre");
        };
    priority = in.getBoolean();
    mayStore = in.getBoolean();
    ofGateway = in.getAdded(OF_GATEWAY, 0) != 0;
    return this;
  }

  public SrrCall set(Request.RouteSms srr) {
    imsi = srr.imsi();
    msisdn = srr.msisdn();
    waitingCentre = srr.waitingCentre().isEmpty() ? null : srr.waitingCentre().getFirst();
    priority = srr.priority();
    mayStore = srr.mayStore();
    ofGateway = srr.ofGateway();
    return this;
  }

  public void put(Encoder out) {
    put(out, imsi, msisdn, waitingCentre, priority, mayStore, ofGateway);
  }

  public Request.RouteSms toRequest() {
    List<ServiceCentre> centres = waitingCentre == null ? List.of() : List.of(waitingCentre);
    return new Request.RouteSms(imsi, msisdn, centres, priority, mayStore, ofGateway);
  }
}
