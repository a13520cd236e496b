package io.kestrel.api;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Uncancelled;
import java.util.Collections;
import java.util.List;

/** The cancels that one MME is owed, or was by a lost cluster. */
public record OwedCancels(MmeList.Mme mme, List<String> imsis) {
  public static final String PATH = "/v1/unlocated/cancels";

  public static OwedCancels of(Host mme, List<Long> imsis) {
    return new OwedCancels(
        new MmeList.Mme(mme.name(), mme.realm()), imsis.stream().map(Digits::unpack).toList());
  }

  public Uncancelled checked() {
    if (imsis == null) {
      throw ApiException.invalid("imsis is missing");
    }
    return new Uncancelled(
        new MmeList(Collections.singletonList(mme)).toHosts().getFirst(),
        imsis.stream().map(Fields::imsi).toList());
  }
}
