package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.cluster.AgentHost.REALM;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Everyone who talks to the cluster. */
public record Clients(
    int subscribers,
    List<Mme> mmes,
    SmsCentre centre,
    Phones phones,
    Operator operator,
    ForgottenNotices forgotten) {
  private static final Set<Command> OVERTAKEN =
      Set.of(Command.UPDATE_LOCATION, Command.CANCEL_LOCATION, Command.INSERT_SUBSCRIBER_DATA);

  /**
   * Sets the clients up. They connect by themselves.
   *
   * @param varied whether some MMEs reach only some agents, or sit behind a relay; the first MME
   *     always reaches all
   */
  public static Clients create(
      World world,
      Cluster cluster,
      History history,
      int subscribers,
      int mmeCount,
      boolean varied) {
    Phones phones = new Phones(world, history, subscribers);
    var causes = new Causes(world);
    List<AgentHost> all = cluster.agents();
    Port relay =
        varied && world.chance(0.3)
            ? new Port(world, "relay." + REALM, Port.RELAY_APPLICATION, all)
            : null;
    if (relay != null) {
      relay.setDelays(message ->
          OVERTAKEN.contains(message.command()) && world.chance(0.3)
              ? world.roughly(World.MS, 600 * World.MS)
              : 0);
    }
    List<Mme> mmes = new ArrayList<>();
    for (int number = 0; number < mmeCount; number++) {
      Port port;
      if (relay != null && number > 0 && world.chance(0.6)) {
        port = relay;
      } else {
        List<AgentHost> agents = varied && number > 0 && world.chance(0.5) ? some(world, all) : all;
        port = new Port(world, Mme.host(number), Application.S6A.id(), agents);
      }
      mmes.add(new Mme(world, cluster, history, causes, phones, port, number));
      mmes.getLast().throttle(varied && world.chance(0.2) ? 0.1 : 0);
    }
    var centre =
        new SmsCentre(
            world, history, causes, new Port(world, SmsCentre.HOST, Application.S6C.id(), all));
    return new Clients(
        subscribers,
        mmes,
        centre,
        phones,
        new Operator(cluster, history, causes, phones),
        new ForgottenNotices(world, cluster, causes));
  }

  public List<Port> ports() {
    return Stream.concat(mmes.stream().map(Mme::port), Stream.of(centre.port()))
        .distinct()
        .toList();
  }

  private static List<AgentHost> some(World world, List<AgentHost> all) {
    AgentHost certain = world.pick(all);
    return all.stream().filter(agent -> agent.equals(certain) || world.chance(0.3)).toList();
  }
}
