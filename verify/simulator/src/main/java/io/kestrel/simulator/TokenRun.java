package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;

import io.kestrel.client.NodeClient;
import io.kestrel.client.TokenChanges;
import io.kestrel.client.TokenWatch;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.TokenList;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Operators who race to create and revoke tokens, and callers who show them at any site. A token
 * that was created is never called invalid before its revocation begins, or changes may be lost.
 * From a lease after that has ended, no agent takes it.
 */
final class TokenRun {
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Life {
    final AccessToken token;
    boolean revoking;
    long refusedFromNanos = NEVER;

    Life(AccessToken token) {
      this.token = token;
    }
  }

  private final Simulation simulation;
  private final World world;
  private final List<Life> created = new ArrayList<>();
  private final IdentityHashMap<NodeClient, TokenWatch> watches = new IdentityHashMap<>();
  private int drawn;
  private int openCalls;
  private boolean playing = true;

  TokenRun(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.world();
  }

  void play() {
    if (!playing) {
      return;
    }
    int site = world.between(0, SITES - 1);
    if (created.isEmpty() || world.chance(0.1)) {
      create(site);
    } else if (world.chance(0.1)) {
      revoke(world.pick(created), site);
    } else {
      show(world.pick(created), site, false);
    }
    world.after(world.roughly(MS, 200 * MS), this::play);
  }

  void stop() {
    playing = false;
  }

  /** In a quiet cluster, every site must judge every token rightly. */
  void finish() {
    simulation.awaitServing();
    new Ending(simulation).settle();
    simulation.require("the calls about tokens end", () -> openCalls == 0);
    world.run(TokenWatch.LEASE_NANOS);
    for (int site = 0; site < SITES; site++) {
      for (Life life : created) {
        show(life, site, true);
      }
    }
    simulation.require("every token is judged", () -> openCalls == 0);
  }

  private void create(int site) {
    String name = "t" + drawn++;
    var token = new AccessToken(name, name, AccessToken.Role.CARE, List.of(), NEVER, "admin");
    call(
        site,
        (client, done) -> new TokenChanges(client).create(token, _ -> true, done),
        answer -> {
          if (answer instanceof Answer.Done) {
            created.add(new Life(token));
          }
        });
  }

  private void revoke(Life life, int site) {
    life.revoking = true;
    call(
        site,
        (client, done) -> new TokenChanges(client).revoke(life.token, done),
        answer -> {
          if (answer instanceof Answer.Done && life.refusedFromNanos == NEVER) {
            life.refusedFromNanos = world.nowNanos() + TokenWatch.LEASE_NANOS;
          }
        });
  }

  private void show(Life life, int site, boolean quiet) {
    String hash = life.token.hash();
    boolean revoked = world.nowNanos() >= life.refusedFromNanos;
    call(
        site,
        (client, done) -> watches.computeIfAbsent(client, TokenWatch::new).check(hash, done),
        answer -> {
          if (answer instanceof Answer.Tokens copy) {
            boolean taken = copy.list().withHash(hash).isPresent();
            if (taken ? revoked : !life.revoking && !endedInALoss(life, copy.list())) {
              throw new Violation(
                  "TOKEN site %d %s token %s"
                      .formatted(site, taken ? "takes the revoked" : "refuses the valid", hash));
            }
            simulation.cluster().tally().add("checked: tokens", 1);
          } else if (quiet) {
            throw new Violation("TOKEN site " + site + " has no confirmed list in a quiet cluster");
          }
        });
  }

  private boolean endedInALoss(Life life, TokenList list) {
    return list.tokens().contains(life.token.ended())
        && (simulation.clients().operator().hasWaived()
            || simulation.cluster().total("replicas_after_loss") > 0);
  }

  private void call(
      int site, BiConsumer<NodeClient, Consumer<Answer>> call, Consumer<Answer> ended) {
    openCalls++;
    simulation
        .cluster()
        .firstAgent(site)
        .administer(
            FeedRun.onceFinalized(call),
            answer -> {
              openCalls--;
              ended.accept(answer);
            });
  }
}
