package io.kestrel.api;

import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.ShSubscription;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of one kind, other than cut-offs, that a lost cluster owed to one peer. */
public record RenewedDebts(
    MmeList.@Nullable Mme peer,
    ImsDataSpec.@Nullable Node amf,
    Debt.Cause cause,
    String homeDomain,
    String numberDomain,
    ImsDataSpec.@Nullable Subscription subscription,
    @Nullable String formerMsisdn,
    List<String> imsis) {
  public static final String PATH = "/v1/unlocated/debts";

  public static RenewedDebts of(Debt debt, List<Long> imsis) {
    OwedCancels named = OwedCancels.of(debt.peer(), imsis);
    return new RenewedDebts(
        debt.cause().isOfAmf() ? null : named.mme(),
        debt.cause().isOfAmf()
            ? ImsDataSpec.Node.of(
                new NodeRegistration(NodeRegistration.Kind.AMF, debt.peer(), Digits.NONE))
            : null,
        debt.cause(),
        debt.domains().home(),
        debt.domains().numbers(),
        debt.subscription() == null ? null : ImsDataSpec.Subscription.of(debt.subscription()),
        debt.formerNumber() == Debt.PRESENT_NUMBER ? null : Digits.unpack(debt.formerNumber()),
        named.imsis());
  }

  public List<Maintenance.Renew> toRequests() {
    if (cause == null || cause == Debt.Cause.CUT_OFF || cause == Debt.Cause.RESET) {
      throw ApiException.invalid("cause is missing, or is CUT_OFF or RESET");
    }
    if (imsis == null) {
      throw ApiException.invalid("imsis is missing");
    }
    Debt debt = toDebt(target());
    return imsis.stream().map(imsi -> new Maintenance.Renew(Fields.imsi(imsi), debt)).toList();
  }

  private Host target() {
    if (!cause.isOfAmf()) {
      return new MmeList(Collections.singletonList(peer)).toHosts().getFirst();
    }
    if (amf == null) {
      throw ApiException.invalid("amf is missing");
    }
    return amf.toAmf().host();
  }

  private Debt toDebt(Host host) {
    if (cause == Debt.Cause.NEW_DATA) {
      if (subscription == null) {
        throw ApiException.invalid("subscription is missing");
      }
      ShSubscription wish =
          new ImsDataSpec(null, null, List.of(subscription), null, null)
              .toData()
              .subscriptions()
              .getFirst();
      if (wish.server().key() != host.key()) {
        throw ApiException.invalid("subscription must be that of the peer");
      }
      return Debt.ofPnr(
          wish, formerMsisdn == null ? Debt.PRESENT_NUMBER : Fields.msisdn(formerMsisdn));
    }
    return cause.isOfRtr()
        ? new Debt(
            host,
            cause,
            new ImsService.Domains(
                ImsServiceSpec.domain("homeDomain", homeDomain),
                ImsServiceSpec.domain("numberDomain", numberDomain)))
        : new Debt(host, cause);
  }
}
