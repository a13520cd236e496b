package io.kestrel.api;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.TariffFeatures;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The phones that a lost cluster last knew at one MME.
 *
 * @param smsNumber empty if they were not registered for SMS
 * @param features those that the MME announced, as a backup holds them
 * @param visitedPlmn empty at home
 * @param homePlmn the network of phones at home, if the backup has it
 */
public record LocatedPhones(
    MmeList.Mme mme,
    String smsNumber,
    int features,
    String visitedPlmn,
    @Nullable String homePlmn,
    List<String> imsis) {
  public static final String PATH = "/v1/unlocated/registrations";

  public static LocatedPhones of(ServingNode node, int homePlmn, List<Long> imsis) {
    OwedCancels named = OwedCancels.of(node.host(), imsis);
    return new LocatedPhones(
        named.mme(),
        Digits.unpack(node.smsNumber()),
        node.features(),
        Digits.unpack(node.visitedPlmn()),
        homePlmn == ServingNode.NO_PLMN ? null : Digits.unpack(homePlmn),
        named.imsis());
  }

  public ServingNode toNode() {
    if (smsNumber == null
        || !smsNumber.matches("[0-9]{0,15}")
        || visitedPlmn == null
        || !visitedPlmn.matches("|[0-9]{5,6}")) {
      throw ApiException.invalid("smsNumber and visitedPlmn must be digits, or empty");
    }
    return new ServingNode(
        new MmeList(Collections.singletonList(mme)).toHosts().getFirst(),
        Digits.pack(smsNumber),
        (int) Fields.inRange("features", features, 0, TariffFeatures.ALL),
        (int) Digits.pack(visitedPlmn));
  }

  public int toHomePlmn() {
    if (homePlmn != null && !homePlmn.matches("[0-9]{5,6}")) {
      throw ApiException.invalid("homePlmn must be an MCC and an MNC");
    }
    return homePlmn == null ? ServingNode.NO_PLMN : (int) Digits.pack(homePlmn);
  }

  public List<Long> toImsis() {
    return new OwedCancels(mme, imsis).checked().imsis();
  }
}
