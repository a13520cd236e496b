package io.kestrel.load.workload;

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

  private static final byte[] NO_AUTS = {};

  private final Pool pool;
  private final double perSecond;
  private final Arrivals arrivals;
  private final List<Client> cscfs;
  private final List<Client> servers;
  private final CxRequest.Maker requests;
  private final @Nullable Client[] registeredAt;
  private final BitSet busy = new BitSet();
  private final BitSet attached = new BitSet();

  public VoltePhones(Pool pool, double requestsPerSecond) {
    this.pool = pool;
    perSecond = requestsPerSecond / REQUESTS_EACH;
    arrivals = new Arrivals(pool, this::act);
    cscfs = pool.addCscfs();
    servers = pool.addApplicationServers();
    requests = new CxRequest.Maker(pool, new CxMessages(pool.imsDomain()));
    registeredAt =
        new Client[Math.clamp((long) (perSecond * SECONDS_EACH), 1, pool.subscribers().count())];
  }

  @Override
  public void turn(boolean active) {
    arrivals.run(active ? perSecond : 0);
  }

  @Override
  public int touched() {
    return registeredAt.length;
  }

  private void act(long dueNanos) {
    int choice = pool.random().nextInt(1000) - CALLS - FIRST_REGISTRATIONS;
    boolean needsRegistration = choice >= 0;
    int index = pool.random().nextInt(registeredAt.length);
    for (int i = 0; i < TRIES && !fits(index, needsRegistration); i++) {
      index = pool.random().nextInt(registeredAt.length);
    }
    var story = new Story(index);
    if (choice < -FIRST_REGISTRATIONS || !fits(index, needsRegistration)) {
      story.call(dueNanos);
      return;
    }
    Client scscf = registeredAt[index];
    busy.set(index);
    registeredAt[index] = null;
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
    return !busy.get(index) && (!needsRegistration || registeredAt[index] != null);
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

    Story(int index) {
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
      if (attached.get(index) && !oneIn(16)) {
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

    void end(@Nullable Client scscf) {
      registeredAt[index] = scscf;
      busy.clear(index);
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
      if (auts.length == 0 && pool.random().nextInt(200) == 0) {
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
              busy.clear(index);
            }
          }));
    }

    private Done then(Runnable next) {
      return (success, _) -> {
        if (success) {
          next.run();
        } else {
          busy.clear(index);
        }
      };
    }
  }
}
