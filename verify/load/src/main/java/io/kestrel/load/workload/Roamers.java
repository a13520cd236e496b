package io.kestrel.load.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.peer.Client;
import io.kestrel.load.peer.Transaction;
import io.kestrel.load.procedure.Pool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Plays rounds on a few phones that share a roaming agreement. A round changes the agreement, waits
 * until the MME of each phone abroad has heard of that, and then moves every phone. Each phone
 * keeps to one MME, which names a different network each time.
 */
public final class Roamers implements Workload {

  /** The first is home. */
  private static final List<String> PLMNS = List.of("00101", "20801", "21407", "310410");

  private static final int[] PLMN_OCTETS = {TestSubscribers.PLMN, 0x02f810, 0x12f470, 0x130014};
  private static final int HOME = 0;
  private static final int DENIED = 0;

  /** Far below any profile's rate, and far more than a run has rounds. */
  private static final int CAPS = 1_000_000;

  private static final int RAT_EUTRAN = 1004;
  private static final int S6A_INITIAL_ATTACH = 1 << 1 | 1 << 5;
  private static final int SUBSCRIPTION_WITHDRAWAL = 2;
  private static final long PAUSE_NANOS = 200_000_000;

  /** From the end of a run, when all faults have been repaired. */
  private static final long PATIENCE_NANOS = 25_000_000_000L;

  private final Pool pool;
  private final List<AdminClient> sites;
  private final Executor owner;
  private final String agreement;
  private final int phones;

  /** This round's cap on the downlink in each network, or {@link #DENIED}. */
  private final int[] caps = new int[PLMNS.size()];

  private final int[] places;
  private final int[] destinations;
  private final BitSet untold = new BitSet();
  private final BitSet unmoved = new BitSet();
  private final Queue<Consumer<AdminClient>> changes = new ArrayDeque<>();
  private int lastCap;
  private int underWay;
  private long nextNanos;
  private long activeNanos;

  /** The owner runs tasks on the pool's thread. */
  public Roamers(Pool pool, List<AdminClient> sites, Executor owner) {
    this.pool = pool;
    this.sites = sites;
    this.owner = owner;
    agreement = "load-" + pool.subscribers().first();
    phones = pool.subscribers().count();
    places = new int[phones];
    destinations = new int[phones];
    pool.divertRequests(this::onRequest);
    beginRound();
    for (int phone = 0; phone < phones; phone++) {
      String path = AdminClient.subscriberPath(imsi(phone));
      changes.add(api -> api.call("PATCH", path, Map.of("roaming", agreement), JsonNode.class));
    }
  }

  @Override
  public void turn(boolean active) {
    long nowNanos = pool.nowNanos();
    activeNanos = active || !changes.isEmpty() ? nowNanos : activeNanos;
    if (underWay > 0 || nowNanos < nextNanos) {
      return;
    }
    if (!changes.isEmpty()) {
      change(changes.element());
    } else if (!untold.isEmpty()) {
      if (nowNanos - activeNanos > PATIENCE_NANOS) {
        untold.stream().forEach(phone -> report(phone, "never told of the agreement"));
        untold.clear();
      }
    } else if (active && unmoved.isEmpty()) {
      beginRound();
    } else if (active) {
      nextNanos = nowNanos + PAUSE_NANOS;
      unmoved.stream().forEach(this::move);
    }
  }

  @Override
  public boolean isIdle() {
    return underWay == 0 && changes.isEmpty() && untold.isEmpty();
  }

  /** The history knows nothing of their ULRs. */
  @Override
  public int touched() {
    return 0;
  }

  @Override
  public void close() {
    sites.forEach(AdminClient::close);
  }

  private void beginRound() {
    List<Map<String, Object>> partners = new ArrayList<>();
    for (int place = HOME + 1; place < caps.length; place++) {
      caps[place] = pool.random().nextInt(4) == 0 ? DENIED : lastCap++ % CAPS + 1;
      if (caps[place] != DENIED) {
        partners.add(Map.of("plmns", List.of(PLMNS.get(place)), "maxDownlink", caps[place]));
      }
    }
    changes.add(api ->
        api.call(
            "PUT",
            "/v1/roaming/" + agreement,
            Map.of("default", "deny", "partners", partners),
            JsonNode.class));
    for (int phone = 0; phone < phones; phone++) {
      untold.set(phone, places[phone] != HOME);
      destinations[phone] = pool.random().nextInt(caps.length);
    }
    unmoved.set(0, phones);
  }

  /** It stays first in line until a site has stored it. */
  private void change(Consumer<AdminClient> change) {
    AdminClient site = sites.get(pool.random().nextInt(sites.size()));
    underWay++;
    Thread.startVirtualThread(() -> {
      try {
        change.accept(site);
        owner.execute(changes::remove);
      } catch (ApiException e) {
        owner.execute(() -> {
          pool.meter().ledger().result(Kind.PROVISION, Integer.toString(e.status()));
          nextNanos = pool.nowNanos() + PAUSE_NANOS;
        });
      } finally {
        owner.execute(() -> underWay--);
      }
    });
  }

  private void move(int phone) {
    Client mme = pool.mmes().get(phone % pool.mmes().size());
    underWay++;
    mme.send(new Move(phone), mme.currentSite());
  }

  private void onRequest(Message request) {
    boolean withdrawn =
        request.command() == Command.CANCEL_LOCATION
            && request.avps().require(Avp.CANCELLATION_TYPE).int32() == SUBSCRIPTION_WITHDRAWAL;
    if (!withdrawn && request.command() != Command.INSERT_SUBSCRIBER_DATA) {
      return;
    }
    String imsi = request.avps().require(Avp.USER_NAME).text();
    for (int phone = 0; phone < phones; phone++) {
      if (imsi(phone).equals(imsi) && (withdrawn || downlinkIn(request) == caps[places[phone]])) {
        untold.clear(phone);
        places[phone] = withdrawn ? HOME : places[phone];
      }
    }
  }

  private static long downlinkIn(Message message) {
    AvpReader ambr = message.avps().require(Avp.SUBSCRIPTION_DATA).group().require(Avp.AMBR);
    return Integer.toUnsignedLong(ambr.group().require(Avp.MAX_REQUESTED_BANDWIDTH_DL).int32());
  }

  /** The checker hears only of what was wrong. */
  private void report(int phone, String what) {
    pool.meter().ledger().count(what);
    pool.end(
        pool.begin(Procedure.REGISTER, pool.subscribers().first() + phone, 0, 0), Outcome.WRONG, 0);
  }

  private String imsi(int phone) {
    return TestSubscribers.imsi(pool.subscribers().first() + phone);
  }

  /** A ULR from the phone's destination. It is made anew until it gets a plain answer. */
  private final class Move extends Transaction {
    private final int phone;
    private final Ledger ledger = pool.meter().ledger();
    private final long dueNanos = pool.nowNanos();

    Move(int phone) {
      this.phone = phone;
    }

    @Override
    protected Command command() {
      return Command.UPDATE_LOCATION;
    }

    @Override
    protected void write(MessageWriter out) {
      out.putText(Avp.USER_NAME, imsi(phone))
          .putInt32(Avp.RAT_TYPE, RAT_EUTRAN)
          .putInt32(Avp.ULR_FLAGS, S6A_INITIAL_ATTACH)
          .putInt24(Avp.VISITED_PLMN_ID, PLMN_OCTETS[destinations[phone]]);
    }

    @Override
    protected void transmitting(int site) {}

    @Override
    protected void transmissionFailed(Result result) {
      ledger.result(Kind.ULR, name(result));
    }

    @Override
    protected void onAnswer(Message answer, Result result) {
      int place = destinations[phone];
      boolean allowed = place == HOME || caps[place] != DENIED;
      if (!result.equals(allowed ? Result.SUCCESS : Result.ROAMING_NOT_ALLOWED)) {
        report(phone, "wrong result");
      } else if (allowed) {
        places[phone] = place;
        if (place == HOME ? downlinkIn(answer) <= CAPS : downlinkIn(answer) != caps[place]) {
          report(phone, "wrong rate");
        }
      }
      unmoved.clear(phone);
      ledger.result(Kind.ULR, name(result));
      end(true);
    }

    @Override
    protected void onGivenUp() {
      end(false);
    }

    private void end(boolean answered) {
      pool.meter().ended(ledger, Kind.ULR, site(), dueNanos, pool.nowNanos(), answered, false);
      underWay--;
    }
  }
}
