package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a history against every {@link Promise}, event by event. Its memory grows with the
 * subscribers and the open calls, and not with the length of the history.
 */
public final class Checker implements Consumer<Event> {
  /** So many can keep more calls open than a small table of them holds. */
  private static final int MANY_SUBSCRIBERS = 50_000;

  /** An AMF follows no redirection. */
  private static final int FIRST_HTTP_ERROR = 300;

  private final Findings findings = new Findings();
  private final SerialMap<Sent> open;
  private final SplitCheck splits;
  private final Restarts restarts;
  private final Fetches fetches;
  private final VectorCheck vectors;
  private final RegistrationCheck registrations;
  private final NumberCheck numbers;
  private final ImsCheck ims;
  private final HolderCheck gateways;
  private final HolderCheck aaaServers;
  private final RepositoryCheck repository;
  private final Conditions conditions;

  /** Null until the first call of 5G, since it has a row for each subscriber. */
  private @Nullable RegistrationCheck amfs;

  public Checker(Conditions conditions) {
    this(conditions, null);
  }

  /** A test that sees inside the nodes knows the losses better than its marks can tell. */
  public Checker(Conditions conditions, @Nullable SlotLosses losses) {
    this(conditions, losses, _ -> {});
  }

  /** The background touches new memory ahead of its use. It may drop its tasks. */
  public Checker(Conditions conditions, @Nullable SlotLosses losses, Executor background) {
    open = new SerialMap<>(conditions.subscribers().count() < MANY_SUBSCRIBERS ? 14 : 18);
    this.conditions = conditions;
    splits = new SplitCheck(conditions, findings);
    restarts = new Restarts(conditions);
    fetches = new Fetches(conditions.subscribers());
    vectors =
        new VectorCheck(
            conditions, fetches, losses == null ? restarts : losses, findings, background);
    registrations = new RegistrationCheck(Core.EPC, conditions, open, findings);
    numbers = new NumberCheck(conditions, findings);
    Range subscribers = conditions.subscribers();
    ims = new ImsCheck(subscribers, findings);
    gateways = new HolderCheck(subscribers, findings, Promise.LATEST_GATEWAY, null);
    aaaServers =
        new HolderCheck(
            subscribers, findings, Promise.LATEST_AAA_SERVER, Promise.REPLACED_AAA_SERVER_IS_TOLD);
    repository = new RepositoryCheck(subscribers, findings);
  }

  /**
   * Takes the next event.
   *
   * @throws IllegalArgumentException if it ends a call that is not open, or begins one that is
   */
  @Override
  public void accept(Event event) {
    switch (event) {
      case Sent sent -> onSent(sent);
      case Event.Ended ended -> onEnded(close(ended.call()), ended);
      case Event.Vectors answer -> {
        Sent sent = close(answer.call());
        if (sent.procedure() == Procedure.CHALLENGE_IN_IMS) {
          ims.onVector(sent, answer);
        } else {
          endAir(sent, answer);
        }
      }
      case Event.Challenged challenge -> vectors.onChallenged(challenge);
      case Event.SimMoved moved -> vectors.onSimMoved(moved.subscriber());
      case Event.Cancelled cancel -> registrations.onCancelled(cancel);
      case Event.Stalled stall -> {
        registrations.onStalled(stall.forNanos());
        if (amfs != null) {
          amfs.onStalled(stall.forNanos());
        }
      }
      case Event.HeldUp held -> {
        Sent sent = open.get(held.call());
        if (sent == null) {
          throw new IllegalArgumentException("call " + held.call() + " is not open");
        }
        (sent.procedure() == Procedure.REGISTER_AMF ? amfs() : registrations)
            .onHeldUp(sent, held.forNanos());
      }
      case Event.Marked mark -> {
        splits.onMarked(mark);
        restarts.onMarked(mark);
      }
      case Event.Quiet quiet -> {
        splits.judge(quiet.nanos());
        registrations.onQuiet(quiet.nanos());
        if (amfs != null) {
          amfs.onQuiet(quiet.nanos());
        }
        ims.scscfs.onQuiet(quiet.nanos());
        aaaServers.onQuiet(quiet.nanos());
        repository.onQuiet(quiet.nanos());
      }
    }
  }

  /**
   * Takes the beginning of an AIR from a caller that will bring it along again at its end, which
   * spares the table of open calls most of an overload.
   */
  public void beginAir(Sent sent) {
    vectors.onSent(sent.subject(), sent.nanos());
    registrations.onAuthenticating(sent);
  }

  public void endAir(Sent sent, Event.Vectors answer) {
    vectors.onVectors(sent, answer);
    splits.onVectors(sent, answer);
    registrations.onAuthenticated(sent, Outcome.SUCCESS, answer.nanos());
  }

  public void endAir(Sent sent, Event.Ended ended) {
    checkResult(sent, ended);
    vectors.onNoVectors(sent, ended.nanos());
    if (!registrations.isReprovisioned(sent.subject())) {
      splits.onNoVectors(sent);
    }
    registrations.onAuthenticated(sent, ended.outcome(), ended.nanos());
  }

  /**
   * Remembers an open ULR past its end, until {@link #release}, so that it can still be delayed.
   */
  public void keep(Sent update) {
    registrations.keep(update);
  }

  public void release(Sent update, long nanos) {
    registrations.release(update, nanos);
  }

  /** Lets a kept ULR straggle for this much longer, since a server's clock has misdated it. */
  public void allowDelay(Sent update, long nanos) {
    registrations.allowDelay(update, nanos);
  }

  /** Leaves what this subscriber's MMEs last heard out of the next {@link Event.Quiet}. */
  public void excuseOrder(int subscriber) {
    registrations.excuseOrder(subscriber);
  }

  /**
   * Brings the first so many of these calls into the cache. Java has no prefetch but a read, so the
   * caller must keep the result, which means nothing.
   */
  public long prefetchCalls(long[] calls, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Sent sent = open.get(calls[i]);
      sum += sent == null ? 0 : sent.site();
    }
    return sum;
  }

  /** The same for where these subscribers are. */
  public long prefetchRegistrations(int[] subscribers, int count) {
    return registrations.prefetch(subscribers, count);
  }

  /** The same for their notes, and what each of their AIRs needs. */
  public long prefetchAirs(int[] subscribers, int count) {
    return fetches.prefetch(subscribers, count);
  }

  /** The same for the vectors that they have had from these sites. */
  public long prefetchVectors(int[] subscribers, int[] sites, int count) {
    return vectors.prefetch(subscribers, sites, count);
  }

  /**
   * A word for the caller's own use, which starts as 0. It shares a cache line with what every AIR
   * needs, so a caller that keeps its phones here saves a miss for each.
   */
  public long note(int subscriber) {
    return fetches.note(subscriber);
  }

  public void setNote(int subscriber, long note) {
    fetches.setNote(subscriber, note);
  }

  /** Has the background take the memory for so many sites. A restart makes one count twice. */
  public void reserve(int sites) {
    vectors.reserve(sites);
  }

  /** How many violations there are so far. It is cheap enough to ask after every event. */
  public long violations() {
    return findings.violations();
  }

  /** A verdict for each promise, in the order of {@link Promise}. */
  public List<Verdict> verdicts() {
    return findings.verdicts();
  }

  /**
   * The subscribers whose MME is uncertain or that wait for a cancel, in ascending order. Query
   * them once more before {@link Event.Quiet}, so that the last checks know who is registered.
   */
  public int[] unsettledSubscribers() {
    return registrations.unsettled();
  }

  /** Whether some replaced MME still waits for its cancel, so that it is too early for quiet. */
  public boolean awaitsCancels() {
    return registrations.awaitsCancels()
        || (amfs != null && amfs.awaitsCancels())
        || ims.scscfs.awaitsTerminations()
        || aaaServers.awaitsTerminations()
        || repository.awaitsNotifications();
  }

  private void onSent(Sent sent) {
    if (!open.add(sent.call(), sent)) {
      throw new IllegalArgumentException("call " + sent.call() + " is already open");
    }
    switch (sent.procedure()) {
      case AUTHENTICATE, RESYNCHRONISE -> beginAir(sent);
      case REGISTER, PURGE, QUERY, DISPLACE_MME -> registrations.onSent(sent);
      case REGISTER_AMF, QUERY_AMF, DISPLACE_AMF -> amfs().onSent(sent);
      case DEREGISTER_AMF -> amfs().onNotice(sent);
      case SERVE_AMF -> {}
      case CREATE, DELETE -> registrations.onSent(sent);
      case GIVE_NUMBER, RELEASE_NUMBER, QUERY_NUMBER, SWAP_NUMBER -> numbers.onSent(sent);
      case CHALLENGE_IN_IMS, REGISTER_IN_IMS, LEAVE_IMS, QUERY_SCSCF, TERMINATE_IN_IMS ->
          ims.onSent(sent);
      case WRITE_REPOSITORY, READ_REPOSITORY, SUBSCRIBE, NOTIFY -> repository.onSent(sent);
      case REGISTER_GATEWAY, LEAVE_GATEWAY, QUERY_GATEWAY -> gateways.onSent(sent);
      case TAKE_OVER_AAA, REGISTER_AAA, LEAVE_AAA, QUERY_AAA, TERMINATE_AAA ->
          aaaServers.onSent(sent);
    }
  }

  private void onEnded(Sent sent, Event.Ended ended) {
    switch (sent.procedure()) {
      case AUTHENTICATE, RESYNCHRONISE -> endAir(sent, ended);
      case CREATE, DELETE -> {
        checkResult(sent, ended);
        registrations.onEnded(sent, ended);
      }
      case REGISTER, PURGE, QUERY -> {
        checkResult(sent, ended);
        registrations.onEnded(sent, ended);
      }
      case GIVE_NUMBER, RELEASE_NUMBER, QUERY_NUMBER, SWAP_NUMBER -> {
        checkResult(sent, ended);
        numbers.onEnded(sent, ended);
      }
      case CHALLENGE_IN_IMS, REGISTER_IN_IMS, LEAVE_IMS, QUERY_SCSCF, TERMINATE_IN_IMS -> {
        checkResult(sent, ended);
        ims.onEnded(sent, ended);
      }
      case WRITE_REPOSITORY, READ_REPOSITORY, SUBSCRIBE, NOTIFY -> {
        checkResult(sent, ended);
        repository.onEnded(sent, ended);
      }
      case REGISTER_GATEWAY, LEAVE_GATEWAY, QUERY_GATEWAY -> {
        checkResult(sent, ended);
        gateways.onEnded(sent, ended);
      }
      case TAKE_OVER_AAA, REGISTER_AAA, LEAVE_AAA, QUERY_AAA, TERMINATE_AAA -> {
        checkResult(sent, ended);
        aaaServers.onEnded(sent, ended);
      }
      case REGISTER_AMF -> {
        checkNoError(sent, ended);
        amfs().onEnded(sent, ended);
      }
      case SERVE_AMF -> checkNoError(sent, ended);
      case QUERY_AMF -> {
        checkResult(sent, ended);
        amfs().onEnded(sent, ended);
      }
      case DEREGISTER_AMF -> checkResult(sent, ended);
      case DISPLACE_MME -> registrations.onEnded(sent, ended);
      case DISPLACE_AMF -> amfs().onEnded(sent, ended);
    }
  }

  private RegistrationCheck amfs() {
    if (amfs == null) {
      amfs = new RegistrationCheck(Core.FIVE_G, conditions, open, findings);
    }
    return amfs;
  }

  /** An AMF takes any error for an invalid SIM. */
  private void checkNoError(Sent sent, Event.Ended ended) {
    findings.checked(Promise.AMF_IS_NEVER_REFUSED);
    boolean isError = ended.value() >= FIRST_HTTP_ERROR;
    checkResult(sent, ended, isError ? Promise.AMF_IS_NEVER_REFUSED : Promise.RIGHT_ANSWER);
  }

  private void checkResult(Sent sent, Event.Ended ended) {
    checkResult(sent, ended, Promise.RIGHT_ANSWER);
  }

  private void checkResult(Sent sent, Event.Ended ended, Promise ifWrong) {
    findings.checked(Promise.RIGHT_ANSWER);
    if (ended.outcome() == Outcome.WRONG) {
      findings.violated(
          ifWrong,
          ended.nanos(),
          sent.subject(),
          () -> sent.procedure() + " at site " + sent.site() + " got result " + ended.value());
    }
  }

  private Sent close(long call) {
    Sent sent = open.remove(call);
    if (sent == null) {
      throw new IllegalArgumentException("call " + call + " is not open");
    }
    return sent;
  }
}
