package io.kestrel.load.workload;

import io.kestrel.check.CxMessages;
import io.kestrel.check.Event;
import io.kestrel.load.peer.Client;
import io.kestrel.load.procedure.Authentication;
import io.kestrel.load.procedure.CxRequest;
import io.kestrel.load.procedure.Exchange.Done;
import io.kestrel.load.procedure.Pool;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Phones that use the IMS beside LTE, with one card for both. Any CSCF may be their I-CSCF. */
public final class VoltePhones implements Workload {
  /** In the mix below, once most phones are registered. */
  private static final double REQUESTS_EACH = 2.3;

  /** So few phones take part that each acts about this often. */
  private static final int SECONDS_EACH = 3;

  private static final byte[] NO_AUTS = {};

  private final Pool pool;
  private final double perSecond;
  private final Arrivals arrivals;
  private final List<Client> cscfs;
  private final CxRequest.Maker requests;
  private final @Nullable Client[] registeredAt;
  private final BitSet busy = new BitSet();

  public VoltePhones(Pool pool, double requestsPerSecond) {
    this.pool = pool;
    perSecond = requestsPerSecond / REQUESTS_EACH;
    arrivals = new Arrivals(pool, this::act);
    cscfs = pool.addCscfs();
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
    int index = pool.random().nextInt(registeredAt.length);
    var story = new Story(index);
    Client scscf = registeredAt[index];
    int choice = pool.random().nextInt(100);
    if (busy.get(index) || (scscf != null && choice < 28)) {
      requests.lir(any(cscfs), story.subscriber).start(dueNanos, Done.IGNORED);
      return;
    }
    busy.set(index);
    registeredAt[index] = null;
    if (scscf == null || choice < 38) {
      story.register(scscf == null || choice < 30 ? any(cscfs) : scscf, dueNanos);
    } else {
      story.assign(
          scscf,
          choice < 46 ? CxMessages.USER_DEREGISTRATION : CxMessages.RE_REGISTRATION,
          dueNanos);
    }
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

    /** An MME fetches vectors first, so each kind has the chance to spoil the other. */
    void register(Client scscf, long dueNanos) {
      Runnable authorize =
          () ->
              requests
                  .uar(any(cscfs), subscriber)
                  .start(pool.nowNanos(), then(() -> challenge(scscf, NO_AUTS)));
      Authentication.start(pool, any(pool.mmes()), subscriber, false, dueNanos, then(authorize));
    }

    void assign(Client scscf, int type, long dueNanos) {
      Runnable end =
          () -> {
            registeredAt[index] = type == CxMessages.USER_DEREGISTRATION ? null : scscf;
            busy.clear(index);
          };
      requests
          .uar(any(cscfs), subscriber)
          .start(
              dueNanos,
              then(() -> requests.sar(scscf, subscriber, type).start(pool.nowNanos(), then(end))));
    }

    private void challenge(Client scscf, byte[] auts) {
      if (auts.length == 0 && pool.random().nextInt(200) == 0) {
        pool.add(new Event.SimMoved(pool.nowNanos(), subscriber));
        pool.sims().advance(subscriber, 1000);
      }
      CxRequest mar = requests.mar(scscf, subscriber, auts);
      mar.start(
          pool.nowNanos(),
          then(() -> {
            if (mar.challenge(auts.length > 0)) {
              assign(scscf, CxMessages.REGISTRATION, pool.nowNanos());
            } else if (auts.length == 0) {
              challenge(scscf, mar.refusal());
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
