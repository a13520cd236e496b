package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.aka.Sqn;
import io.kestrel.simulator.world.World;

/** The traffic of the ordinary subscribers, which the checker follows. */
public final class Workload extends Mix {
  /** Only the subscribers below this are deleted and created again. */
  public static final int DELETABLE = 2;

  private final int partitions;
  private final long driftNanos;

  public Workload(World world, Clients clients, int partitions) {
    super(world, clients, world.roughly(8 * MS, 150 * MS));
    this.partitions = partitions;
    driftNanos = clients.subscribers() > 8 ? world.roughly(100 * MS, 700 * MS) : 0;
    always(this::attach);
    always(() -> query(subscriber()));
    include(6, this::attach);
    include(6, () -> query(subscriber()));
    include(4, this::useHeldVector);
    include(3, this::race);
    include(3, this::thereAndBack);
    include(3, this::burst);
    include(2, this::purge);
    include(1, this::moveSim);
    include(2, this::deleteOrCreate);
    include(3, this::contestNumber);
    include(1, this::changeProfile);
  }

  private void attach() {
    Mme mme = mme();
    int subscriber = subscriber();
    int utran = world.chance(0.2) ? world.between(1, 5) : 0;
    mme.authenticate(subscriber, site(mme), world.between(utran == 0 ? 1 : 0, 5), utran)
        .then(reply -> {
          if (reply.succeeded()) {
            later(world.roughly(MS / 10, 50 * MS), () -> register(mme, subscriber));
          }
        });
  }

  /** An acknowledgement is often put to the test at once. */
  private Reply register(Mme mme, int subscriber) {
    Reply reply = mme.register(subscriber, sites(mme), timeoutNanos());
    if (world.chance(0.5)) {
      reply.then(_ -> later(1, () -> query(subscriber)));
    }
    return reply;
  }

  private void query(int subscriber) {
    if (world.chance(0.5)) {
      clients.centre().query(subscriber, site());
    } else {
      clients.centre().queryAndWait(subscriber, site());
    }
  }

  private void useHeldVector() {
    Mme mme = mme();
    mme.challenge(subscriber(), site(mme));
  }

  private void race() {
    int subscriber = subscriber();
    register(mme(), subscriber);
    later(world.roughly(MS / 100, 60 * MS), () -> register(mme(), subscriber));
  }

  private void thereAndBack() {
    int subscriber = subscriber();
    Mme home = mme();
    register(home, subscriber)
        .then(_ ->
            later(
                1,
                () ->
                    register(mme(), subscriber)
                        .then(_ ->
                            later(
                                world.roughly(MS / 10, 2 * SECOND),
                                () -> register(home, subscriber)))));
  }

  /** One subscriber is asked for many vectors, which uses up a small window. */
  private void burst() {
    int subscriber = subscriber();
    for (int i = world.between(2, 10); i > 0; i--) {
      Mme mme = mme();
      later(world.random().nextLong(100 * MS), () -> mme.fetch(subscriber, site(mme), 5));
    }
  }

  private void purge() {
    int subscriber = subscriber();
    for (Mme mme : clients.mmes()) {
      if (mme.belief(subscriber).serves() || world.chance(0.05)) {
        mme.purge(subscriber, site(mme));
      }
    }
  }

  private void moveSim() {
    clients.phones().advance(clients.subscribers() - 1, world.roughly(1, 4 * Sqn.DELTA));
  }

  private void deleteOrCreate() {
    int subscriber = world.between(0, DELETABLE - 1);
    Reply deleted =
        world.chance(0.6) ? clients.operator().delete(subscriber, site()) : Reply.unsent();
    deleted.then(_ -> later(world.roughly(MS, 300 * MS), () -> create(subscriber)));
  }

  private void create(int subscriber) {
    Mme mme = mme();
    clients
        .operator()
        .create(subscriber, site())
        .then(_ -> later(1, () -> mme.authenticate(subscriber, site(mme), 1)));
  }

  private void contestNumber() {
    int contender = world.pick(Operator.CONTENDERS);
    int number = world.pick(Operator.CONTESTED_NUMBERS);
    Reply change =
        world.chance(0.6)
            ? clients.operator().giveNumber(contender, number, site())
            : clients.operator().releaseNumber(contender, site(), world.chance(0.5));
    change.then(_ -> later(1, () -> clients.centre().queryNumber(number, site())));
  }

  private void changeProfile() {
    clients
        .operator()
        .setUplink(world.between(0, partitions - 1), site(), world.between(1, 1000) * 1000L);
  }

  private int subscriber() {
    int count = clients.subscribers();
    return driftNanos == 0 ? world.between(0, count - 1) : drifting(count, driftNanos);
  }
}
