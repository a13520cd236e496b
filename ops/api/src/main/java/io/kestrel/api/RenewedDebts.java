package io.kestrel.api;

import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.Uncancelled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of one kind, other than cut-offs, that a lost cluster owed to one peer. */
public record RenewedDebts(
    MmeList.Mme peer,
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
        named.mme(),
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
    Uncancelled named = new OwedCancels(peer, imsis).checked();
    Debt debt = toDebt(named.mme());
    return named.imsis().stream().map(imsi -> new Maintenance.Renew(imsi, debt)).toList();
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
