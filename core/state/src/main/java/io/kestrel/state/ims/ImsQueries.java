package io.kestrel.state.ims;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsAnswer.Outcome;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.AuthorizationType;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Scscf;
import org.jspecify.annotations.Nullable;

/** Says where a subscriber is in the IMS. It changes nothing. */
public final class ImsQueries {
  private final ImsPart state;

  ImsQueries(ImsPart state) {
    this.state = state;
  }

  public Answer answer(ImsRequest.Query query) {
    return answer(query, true);
  }

  /** A query in the log is {@code strict} from level 8 on: two cases that passed are refused. */
  Answer answer(ImsRequest.Query query, boolean strict) {
    return switch (query) {
      case ImsRequest.Authorize uar ->
          state.forUser(
              uar.user(), (row, profile) -> authorize(uar, row, profile.service(), strict));
      case ImsRequest.Locate lir ->
          state.forUser(lir.user(), (row, profile) -> locate(lir, row, profile.service(), strict));
      case ImsRequest.Pull udr ->
          state.forShUser(
              udr.user(), (row, profile) -> state.sh.pull(row, profile, udr.serviceIndications()));
    };
  }

  /** UAR (TS 29.228 6.1.1.1). */
  private Answer authorize(ImsRequest.Authorize uar, int row, ImsService service, boolean strict) {
    Scscf scscf = state.table.scscf(row);
    // Without a number, the only identity is the temporary one, which is barred.
    if (!uar.emergency()
        && (state.isBarred(row) || (strict && state.subscribers.msisdn(row) == Digits.NONE))) {
      return Refusal.BARRED.answer();
    }
    if (uar.type() == AuthorizationType.DE_REGISTRATION) {
      return scscf == null ? Outcome.NOT_REGISTERED.answer() : Outcome.SUCCESS.naming(scscf.name());
    }
    if (!uar.emergency() && !service.admitsFrom(uar.visitedNetwork())) {
      return Refusal.ROAMING_NOT_ALLOWED.answer();
    }
    if (uar.type() == AuthorizationType.REGISTRATION_AND_CAPABILITIES) {
      return Outcome.SUCCESS.with(service.capabilities());
    }
    return scscf == null
        ? Outcome.FIRST_REGISTRATION.with(service.capabilities())
        : Outcome.SUBSEQUENT_REGISTRATION.naming(scscf.name());
  }

  /** LIR (TS 29.228 6.1.4.1). */
  private Answer locate(ImsRequest.Locate lir, int row, ImsService service, boolean strict) {
    if (state.isBarred(row)) {
      return Outcome.NOT_REGISTERED.answer();
    }
    Scscf scscf = state.table.scscf(row);
    boolean servedAnyway = lir.originating() || service.servesUnregistered();
    if (scscf != null
        && (servedAnyway
            || !strict
            || state.table.state(row) != ImsRegistration.State.AUTHENTICATING)) {
      return Outcome.SUCCESS.naming(scscf.name());
    }
    return servedAnyway
        ? Outcome.UNREGISTERED_SERVICE.with(service.capabilities())
        : Outcome.NOT_REGISTERED.answer();
  }

  public @Nullable ImsRegistration registration(int row) {
    Scscf scscf = state.table.scscf(row);
    return scscf == null ? null : new ImsRegistration(state.table.state(row), scscf);
  }
}
