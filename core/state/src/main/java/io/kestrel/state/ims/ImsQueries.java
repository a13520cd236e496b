package io.kestrel.state.ims;

import io.kestrel.protocol.Answer;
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
    return switch (query) {
      case ImsRequest.Authorize uar ->
          state.forUser(uar.user(), (row, profile) -> authorize(uar, row, profile.service()));
      case ImsRequest.Locate lir ->
          state.forUser(lir.user(), (row, profile) -> locate(lir, row, profile.service()));
      case ImsRequest.Pull udr ->
          state.forShUser(
              udr.user(), (row, profile) -> state.sh.pull(row, profile, udr.serviceIndications()));
    };
  }

  /** UAR (TS 29.228 6.1.1.1). */
  private Answer authorize(ImsRequest.Authorize uar, int row, ImsService service) {
    Scscf scscf = state.table.scscf(row);
    if (!uar.emergency() && state.isBarred(row)) {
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
  private Answer locate(ImsRequest.Locate lir, int row, ImsService service) {
    if (state.isBarred(row)) {
      return Outcome.NOT_REGISTERED.answer();
    }
    Scscf scscf = state.table.scscf(row);
    if (scscf != null) {
      return Outcome.SUCCESS.naming(scscf.name());
    }
    return lir.originating() || service.servesUnregistered()
        ? Outcome.UNREGISTERED_SERVICE.with(service.capabilities())
        : Outcome.NOT_REGISTERED.answer();
  }

  public @Nullable ImsRegistration registration(int row) {
    Scscf scscf = state.table.scscf(row);
    return scscf == null ? null : new ImsRegistration(state.table.state(row), scscf);
  }
}
