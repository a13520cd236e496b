package io.kestrel.load.workload;

import static java.util.Objects.requireNonNull;

import io.kestrel.check.CxMessages;
import io.kestrel.check.Event;
import io.kestrel.load.peer.Client;
import io.kestrel.load.procedure.Authentication;
import io.kestrel.load.procedure.CxRequest;
import io.kestrel.load.procedure.Exchange;
import io.kestrel.load.procedure.Exchange.Done;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.ShRequest;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/** Phones that use the IMS beside LTE, with one card for both. Any CSCF may be their I-CSCF. */
public final class VoltePhones implements Workload {
  // Of 1,000 events, as in the ten minutes after a site's loss. The rest are de-registrations.
  private static final int CALLS = 228;
  private static final int FIRST_REGISTRATIONS = 281;
  private static final int CHALLENGED_REFRESHES = 85;
  private static final int PLAIN_REFRESHES = 336;

  /** In that mix, once most phones are registered. */
  private static final double REQUESTS_EACH = 4.28;

  private static final int TRIES = 8;

  /** So few phones take part that each acts about this often. */
  private static final int SECONDS_EACH = 3;

  /** As many phones enrol at a time as the rate has requests in so long. */
  private static final double ENROLLING_SECONDS = 0.15;

  private static final int ENROLLED_A_TURN = 16;
  private static final long RISE_NANOS = 5_000_000_000L;
  private static final long NEVER = Long.MAX_VALUE;

  private static final byte[] NO_AUTS = {};

  private final Pool pool;
  private final double perSecond;
  private final Arrivals arrivals;
  private final List<Client> cscfs;
  private final List<Client> servers;
  private final CxRequest.Maker requests;
  private final int phones;

  /** For each phone, the index of its S-CSCF plus 1, or 0. */
  private final byte[] registeredAt;

  /** Those that have lost their registration, and are the first to register. */
  private final IntArrayQueue away = new IntArrayQueue(-1);

  /** If it has these phones too, it alone attaches them and moves their cards. */
  private final @Nullable Traffic lte;

  private final BitSet busy = new BitSet();
  private final BitSet attached = new BitSet();
  private int registered;
  private int enrolled;
  private int enrolling;
  private long startNanos;

  /** A few phones, which have their pool to themselves. */
  public VoltePhones(Pool pool, double requestsPerSecond, boolean restores) {
    this(
        pool,
        requestsPerSecond,
        restores,
        Math.clamp(
            (long) (requestsPerSecond / REQUESTS_EACH * SECONDS_EACH),
            1,
            pool.subscribers().count()),
        null);
    enrolled = phones;
    startNanos = -RISE_NANOS;
  }

  /** The first so many of the ordinary phones. They do nothing until they {@link #enrol}. */
  public VoltePhones(
      Pool pool, double requestsPerSecond, boolean restores, int phones, @Nullable Traffic lte) {
    this.pool = pool;
    this.phones = phones;
    this.lte = lte;
    perSecond = requestsPerSecond / REQUESTS_EACH;
    arrivals = new Arrivals(pool, this::act);
    int clients = lte == null ? pool.mmes().size() : pool.sites();
    cscfs = pool.addCscfs(clients);
    servers = pool.addApplicationServers(clients);
    requests = new CxRequest.Maker(pool, new CxMessages(pool.imsDomain()), restores);
    registeredAt = new byte[phones];
    startNanos = NEVER;
  }

  /** Has each phone register with an MME and an S-CSCF. Then their requests rise to the rate. */
  public void enrol() {
    startNanos = pool.nowNanos();
  }

  public boolean hasEnrolled() {
    return enrolled == phones && enrolling == 0;
  }

  public int registered() {
    return registered;
  }

  @Override
  public void turn(boolean active) {
    if (active && startNanos != NEVER && !hasEnrolled()) {
      enrolMore();
      startNanos = pool.nowNanos();
    }
    double risen = Math.clamp((double) (pool.nowNanos() - startNanos) / RISE_NANOS, 0, 1);
    arrivals.run(active && phones > 0 ? perSecond * risen : 0);
  }

  @Override
  public int touched() {
    return phones;
  }

  /** Few are under way at first, while both ends are cold. */
  private void enrolMore() {
    double most = Math.min(perSecond * REQUESTS_EACH * ENROLLING_SECONDS, enrolled / 8.0);
    for (int i = 0; i < ENROLLED_A_TURN && enrolled < phones && enrolling <= most + 1; i++) {
      enrolling++;
      requireNonNull(lte).registerNewcomer();
      var story = new Story(enrolled++, true);
      Client scscf = any(cscfs);
      story.begin();
      story.challenge(
          scscf,
          NO_AUTS,
          () ->
              story.send(
                  requests.sar(scscf, story.subscriber, CxMessages.REGISTRATION),
                  () -> story.end(scscf)));
    }
  }

  private void act(long dueNanos) {
    int choice = pool.random().nextInt(1000) - CALLS - FIRST_REGISTRATIONS;
    boolean needsRegistration = choice >= 0;
    boolean returns = choice >= -FIRST_REGISTRATIONS && !needsRegistration && !away.isEmpty();
    int index = returns ? away.pollInt() : pool.random().nextInt(phones);
    for (int i = 0; i < TRIES && !fits(index, needsRegistration); i++) {
      index = pool.random().nextInt(phones);
    }
    var story = new Story(index, false);
    if (choice < -FIRST_REGISTRATIONS || !fits(index, needsRegistration)) {
      story.call(dueNanos);
      return;
    }
    Client scscf = registeredAt[index] == 0 ? null : cscfs.get(registeredAt[index] - 1);
    story.begin();
    if (scscf == null || !needsRegistration) {
      story.register(scscf == null || oneIn(16) ? any(cscfs) : scscf, dueNanos);
    } else if (choice < CHALLENGED_REFRESHES) {
      story.authenticate(scscf, dueNanos, () -> story.refresh(scscf, pool.nowNanos()));
    } else if (choice < CHALLENGED_REFRESHES + PLAIN_REFRESHES) {
      story.refresh(scscf, dueNanos);
    } else {
      story.assign(scscf, CxMessages.USER_DEREGISTRATION, dueNanos, () -> story.end(null));
    }
  }

  private boolean fits(int index, boolean needsRegistration) {
    return !busy.get(index) && (!needsRegistration || registeredAt[index] != 0);
  }

  private boolean oneIn(int count) {
    return pool.random().nextInt(count) == 0;
  }

  private Client any(List<Client> clients) {
    return clients.get(pool.random().nextInt(clients.size()));
  }

  /** One phone's requests in turn. After a failure it is not registered. */
  private final class Story {
    private final int index;
    private final int subscriber;

    private final boolean enrols;

    Story(int index, boolean enrols) {
      this.enrols = enrols;
      this.index = index;
      subscriber = pool.subscribers().first() + index;
    }

    void call(long dueNanos) {
      requests
          .lir(any(cscfs), subscriber)
          .start(
              dueNanos,
              (found, _) -> {
                if (found) {
                  ShRequest.tads(pool, any(servers), subscriber)
                      .start(pool.nowNanos(), Done.IGNORED);
                }
              });
    }

    /** Some attach to LTE again, so each kind of vector has the chance to spoil the other. */
    void register(Client scscf, long dueNanos) {
      Runnable accepted =
          () ->
              assign(
                  scscf,
                  CxMessages.REGISTRATION,
                  pool.nowNanos(),
                  () ->
                      // The phone subscribes to its registration, which changes the restoration
                      // data.
                      send(
                          requests.sar(scscf, subscriber, CxMessages.RE_REGISTRATION),
                          () -> serve(scscf)));
      if (lte != null || attached.get(index) && !oneIn(16)) {
        authenticate(scscf, dueNanos, accepted);
        return;
      }
      attached.set(index);
      Authentication.attach(
          pool,
          any(pool.mmes()),
          subscriber,
          false,
          dueNanos,
          then(() -> authenticate(scscf, pool.nowNanos(), accepted)));
    }

    void authenticate(Client scscf, long dueNanos, Runnable accepted) {
      requests
          .uar(any(cscfs), subscriber)
          .start(dueNanos, then(() -> challenge(scscf, NO_AUTS, accepted)));
    }

    void refresh(Client scscf, long dueNanos) {
      assign(scscf, CxMessages.RE_REGISTRATION, dueNanos, () -> end(scscf));
    }

    void assign(Client scscf, int type, long dueNanos, Runnable next) {
      requests
          .uar(any(cscfs), subscriber)
          .start(dueNanos, then(() -> send(requests.sar(scscf, subscriber, type), next)));
    }

    void begin() {
      busy.set(index);
      registered -= registeredAt[index] == 0 ? 0 : 1;
      registeredAt[index] = 0;
    }

    void end(@Nullable Client scscf) {
      busy.clear(index);
      enrolling -= enrols ? 1 : 0;
      if (scscf != null) {
        registeredAt[index] = (byte) (cscfs.indexOf(scscf) + 1);
        registered++;
      } else if (lte != null) {
        away.addInt(index);
      }
    }

    /** The application servers hear of a registration. One subscribes, and another may write. */
    private void serve(Client scscf) {
      Client telephony = servers.get(subscriber % servers.size());
      Client portal = servers.get((subscriber + 1) % servers.size());
      ShRequest.profile(pool, telephony, subscriber).start(pool.nowNanos(), Done.IGNORED);
      ShRequest.profile(pool, portal, subscriber).start(pool.nowNanos(), Done.IGNORED);
      ShRequest read = ShRequest.pull(pool, any(servers), subscriber);
      Runnable subscribe =
          () -> send(ShRequest.subscribe(pool, telephony, subscriber), () -> end(scscf));
      send(
          read,
          () -> {
            if (read.foundDocument() && oneIn(2)) {
              subscribe.run();
            } else {
              send(read.update(portal), subscribe);
            }
          });
    }

    private void send(Exchange request, Runnable next) {
      request.start(pool.nowNanos(), then(next));
    }

    private void challenge(Client scscf, byte[] auts, Runnable accepted) {
      if (lte == null && auts.length == 0 && pool.random().nextInt(200) == 0) {
        pool.add(new Event.SimMoved(pool.nowNanos(), subscriber));
        pool.sims().advance(subscriber, 1000);
      }
      CxRequest mar = requests.mar(scscf, subscriber, auts);
      mar.start(
          pool.nowNanos(),
          then(() -> {
            if (mar.challenge(auts.length > 0)) {
              accepted.run();
            } else if (auts.length == 0) {
              challenge(scscf, mar.refusal(), accepted);
            } else {
              end(null);
            }
          }));
    }

    private Done then(Runnable next) {
      return (success, _) -> {
        if (success) {
          next.run();
        } else {
          end(null);
        }
      };
    }
  }
}
