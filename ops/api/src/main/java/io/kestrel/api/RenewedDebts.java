package io.kestrel.api;

import io.kestrel.protocol.Debt;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Uncancelled;
import java.util.List;

/** The CLRs that a lost cluster owed to a replaced MME, or the RTRs that it owed to an S-CSCF. */
public record RenewedDebts(
    MmeList.Mme peer,
    Debt.Cause cause,
    String homeDomain,
    String numberDomain,
    List<String> imsis) {
  public static final String PATH = "/v1/unlocated/debts";

  public static RenewedDebts of(Debt debt, List<Long> imsis) {
    OwedCancels named = OwedCancels.of(debt.peer(), imsis);
    return new RenewedDebts(
        named.mme(), debt.cause(), debt.domains().home(), debt.domains().numbers(), named.imsis());
  }

  public List<Maintenance.Renew> toRequests() {
    if (cause == null || cause == Debt.Cause.CUT_OFF) {
      throw ApiException.invalid("cause must be NEW_MME or the reason of an RTR");
    }
    Uncancelled named = new OwedCancels(peer, imsis).checked();
    ImsService.Domains domains =
        cause.isOfRtr()
            ? new ImsService.Domains(
                ImsServiceSpec.domain("homeDomain", homeDomain),
                ImsServiceSpec.domain("numberDomain", numberDomain))
            : Debt.NO_DOMAINS;
    var debt = new Debt(named.mme(), cause, domains);
    return named.imsis().stream().map(imsi -> new Maintenance.Renew(imsi, debt)).toList();
  }
}
