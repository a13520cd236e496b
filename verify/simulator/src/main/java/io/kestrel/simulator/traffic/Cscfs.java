package io.kestrel.simulator.traffic;

import io.kestrel.aka.Sqn;
import io.kestrel.check.CxMessages;
import io.kestrel.check.Freshness;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Range;
import io.kestrel.check.Refusals;
import io.kestrel.check.Sims;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.model.Line;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Three S-CSCFs, which ask as I-CSCFs too, and the phones and the operator of a few VoLTE
 * subscribers. The history's checker judges their answers.
 */
public final class Cscfs {
  public static final List<Integer> USERS = List.of(700, 701);
  public static final int COUNT = 3;

  private static final String SERVICE = "volte";
  private static final int OPERATOR = -1;
  private static final long NEVER_NANOS = Long.MAX_VALUE / 4;
  private static final byte[] NO_AUTS = {};
  private static final CxMessages CX = new CxMessages(AgentHost.IMS_DOMAIN);

  private record Holding(int scscf, int user) {}

  public final ApplicationServers servers;

  private final World world;
  private final Cluster cluster;
  private final History history;
  private final Operator operator;
  private final List<Port> ports = new ArrayList<>();
  private final Sims sims =
      new Sims(new Range(USERS.getFirst(), USERS.size()), Phones.KEY_SEED, Sims.ESIM_AGE_LIMIT);

  /** The charging address of each profile that an S-CSCF holds. */
  private final Map<Holding, String> profiles = new HashMap<>();

  private final Map<Integer, Long> highestSeqs = new HashMap<>();
  private final List<Procedure> endings = new ArrayList<>(List.of(Procedure.LEAVE_IMS));
  private int endToEndId;

  public Cscfs(World world, Cluster cluster, History history, Operator operator) {
    this.world = world;
    this.cluster = cluster;
    this.history = history;
    this.operator = operator;
    servers = new ApplicationServers(world, cluster, history);
    for (int each = 0; each < COUNT; each++) {
      int scscf = each;
      ports.add(new Port(world, host(scscf), Application.CX.id(), cluster.agents()));
      port(scscf).serve(host(scscf), request -> onRequest(scscf, request));
    }
  }

  /** Adds IP-SM-GWs and AAA servers for the same subscribers. They need level 9. */
  public ServingNodes addServingNodes() {
    endings.addAll(List.of(Procedure.LEAVE_GATEWAY, Procedure.LEAVE_AAA));
    return new ServingNodes(world, cluster, history, sims);
  }

  public Port port(int scscf) {
    return ports.get(scscf);
  }

  public boolean isConnected() {
    return ports.stream().allMatch(Port::isConnected) && servers.isConnected();
  }

  /** It ignores RTRs and PPRs, or heeds them again. */
  public void setDeaf(int scscf, boolean deaf) {
    port(scscf)
        .setDelays(message ->
            deaf && message.isRequest() && message.command().isFromHss() ? NEVER_NANOS : 0);
  }

  /** A relay answers its RTRs and PPRs with 3002, or passes them on again. */
  public void setUnreachable(int scscf, boolean unreachable) {
    port(scscf).setAnswersAs(unreachable ? "relay." + CX.domain() : null);
    port(scscf)
        .serve(
            host(scscf),
            request -> unreachable ? Result.UNABLE_TO_DELIVER : onRequest(scscf, request));
  }

  public Sims sims() {
    return sims;
  }

  /** The charging address in the profile that the S-CSCF holds, or null if it holds none. */
  public @Nullable String profileAt(int scscf, int user) {
    return profiles.get(new Holding(scscf, user));
  }

  public long highestSeq(int user) {
    return highestSeqs.getOrDefault(user, 0L);
  }

  /** Stores the service, and a profile that names it, in a user's partition. */
  public Reply putService(int user, int site, String chargingAddress) {
    var domains = new ImsService.Domains(CX.domain(), CX.domain());
    var service =
        new ImsService(
            SERVICE,
            domains,
            ImsService.Capabilities.ANY,
            List.of(),
            List.of(),
            List.of(chargingAddress),
            List.of(),
            false);
    var profile =
        new Profile(
            SERVICE,
            1,
            1,
            0,
            true,
            true,
            0,
            Profile.DEFAULT.apns(),
            Attributes.NONE.with(Attribute.IMS, SERVICE).with(Attribute.STN_SR, "1"));
    return operator.call(
        site, new Provision.PutProfile(partitionOf(user), List.of(service, profile)));
  }

  public Reply deleteItem(int user, Item.Kind kind) {
    return operator.call(
        0, new Provision.DeleteProfile(partitionOf(user), kind.named(SERVICE), false));
  }

  public Reply put(int user, int site, boolean barred) {
    var line = new Line(TestSubscribers.packedMsisdn(user), SERVICE, barred, List.of());
    Reply reply = operator.putCustomer(user, line, site);
    return barred ? endsService(user, site, reply) : reply;
  }

  public Reply delete(int user, int site) {
    return endsService(user, site, operator.deleteCustomer(user, site));
  }

  /** A MAR, and another with an AUTS if the card asks for that. The value is the last SQN. */
  public Reply challenge(int scscf, int user, int site) {
    return challenge(scscf, user, site, NO_AUTS);
  }

  public Reply register(int scscf, int user, int site) {
    MessageWriter sar =
        CX.sar(begin(Command.SERVER_ASSIGNMENT, scscf), user, scscf, CxMessages.REGISTRATION);
    CxMessages.putRestorationInfo(sar, scscf);
    return ask(
        Procedure.REGISTER_IN_IMS,
        scscf,
        user,
        site,
        sar,
        (call, answer, reply) -> {
          profiles.put(new Holding(scscf, user), chargingAddressIn(answer));
          succeed(call, reply, 0);
        });
  }

  public Reply deregister(int scscf, int user, int site) {
    profiles.remove(new Holding(scscf, user));
    MessageWriter sar =
        CX.sar(
            begin(Command.SERVER_ASSIGNMENT, scscf), user, scscf, CxMessages.USER_DEREGISTRATION);
    return ask(
        Procedure.LEAVE_IMS, scscf, user, site, sar, (call, _, reply) -> succeed(call, reply, 0));
  }

  /** The LIR of an I-CSCF that cannot reach the S-CSCF. It lets another take the user by a SAR. */
  public Reply reportDead(int user, int site) {
    MessageWriter lir =
        CX.lir(begin(Command.LOCATION_INFO, COUNT - 1), user)
            .putInt32(Avp.USER_AUTHORIZATION_TYPE, 2);
    return port(COUNT - 1).send(site, CxMessages.putRestoration(lir));
  }

  /**
   * The SAR of an S-CSCF that has a call for a user whom it lacks. The value is the S-CSCF whose
   * restoration data it gets, or {@link Event#ABSENT}.
   */
  public Reply inherit(int scscf, int user, int site) {
    MessageWriter sar =
        CX.sar(begin(Command.SERVER_ASSIGNMENT, scscf), user, scscf, CxMessages.UNREGISTERED_USER);
    return ask(
        Procedure.REGISTER_IN_IMS,
        scscf,
        user,
        site,
        CxMessages.putRestoration(sar),
        Purpose.INHERITS,
        (call, answer, reply) -> {
          profiles.put(new Holding(scscf, user), chargingAddressIn(answer));
          succeed(call, reply, CxMessages.restorationMarkIn(answer));
        });
  }

  /** A UAR or a LIR. The value is the S-CSCF. */
  public Reply query(int user, int site) {
    int asker = world.between(0, COUNT - 1);
    MessageWriter request =
        world.chance(0.5)
            ? CX.uar(begin(Command.USER_AUTHORIZATION, asker), user)
            : CX.lir(begin(Command.LOCATION_INFO, asker), user);
    return ask(
        Procedure.QUERY_SCSCF,
        asker,
        user,
        site,
        request,
        (call, answer, reply) -> succeed(call, reply, CxMessages.scscfIn(answer)));
  }

  private Reply challenge(int scscf, int user, int site, byte[] auts) {
    long cardSeq = Sqn.seq(sims.highestSqn(user));
    MessageWriter mar = CX.mar(begin(Command.MULTIMEDIA_AUTH, scscf), user, scscf, auts);
    return ask(
        Procedure.CHALLENGE_IN_IMS,
        scscf,
        user,
        site,
        mar,
        auts.length > 0 ? Purpose.RESYNCHRONISES : Purpose.PLAIN,
        (call, answer, reply) -> {
          byte[] vector = CxMessages.vectorIn(answer);
          long sqn = sims.verifyUtran(user, vector, 0);
          history.imsVector(call, sqn);
          highestSeqs.merge(user, Sqn.seq(sqn), Math::max);
          if (auts.length > 0 && Sqn.seq(sqn) <= cardSeq) {
            throw new Violation("RESYNCHRONISATION a MAR with an AUTS got a SEQ below the card's");
          }
          if (sims.challenge(user, sqn) == Freshness.FRESH || auts.length > 0) {
            reply.end(Outcome.SUCCESS, sqn);
          } else {
            cluster.tally().add("IMS resynchronisations", 1);
            challenge(scscf, user, site, sims.resynchronisation(user, vector, 0))
                .then(reply::endLike);
          }
        });
  }

  private enum Purpose {
    PLAIN,
    RESYNCHRONISES,
    INHERITS
  }

  private interface Reader {
    void read(long call, Message success, Reply reply);
  }

  private Reply ask(
      Procedure procedure, int scscf, int user, int site, MessageWriter request, Reader reader) {
    return ask(procedure, scscf, user, site, request, Purpose.PLAIN, reader);
  }

  private Reply ask(
      Procedure procedure,
      int scscf,
      int user,
      int site,
      MessageWriter request,
      Purpose purpose,
      Reader reader) {
    Leg leg = port(scscf).legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    long call = history.sent(procedure, user, scscf, site);
    Reply reply = new Reply();
    leg.request(
        request.end().toBytes(),
        Mme.PATIENT_NANOS,
        answer -> {
          Outcome outcome = outcomeOf(procedure, purpose, answer);
          if (answer != null && outcome == Outcome.SUCCESS) {
            reader.read(call, answer, reply);
          } else {
            history.ended(call, outcome, Messages.code(answer));
            reply.end(outcome, Messages.code(answer));
          }
        });
    return reply;
  }

  /**
   * These peers get 3004 and 3002, so 5012 only refuses the AUTS of a replaced S-CSCF. Like 5003
   * and 5005, it says that nothing has happened.
   */
  private static Outcome outcomeOf(Procedure procedure, Purpose purpose, @Nullable Message answer) {
    Result result = answer == null ? Result.NONE : Result.of(answer);
    if ((procedure == Procedure.QUERY_SCSCF && result.equals(CxMessages.NOT_REGISTERED))
        || (purpose == Purpose.INHERITS && result.equals(Result.ERROR_IN_ASSIGNMENT_TYPE))) {
      return Outcome.SUCCESS;
    }
    return result.equals(CxMessages.ALREADY_REGISTERED)
            || result.equals(Result.AUTHORIZATION_REJECTED)
            || (purpose == Purpose.RESYNCHRONISES
                && answer != null
                && result.equals(Result.UNABLE_TO_COMPLY)
                && Refusals.namesOtherScscf(answer))
        ? Outcome.REFUSED
        : Messages.outcome(answer);
  }

  private void succeed(long call, Reply reply, int value) {
    history.ended(call, Outcome.SUCCESS, value);
    reply.end(Outcome.SUCCESS, value);
  }

  private Reply endsService(int user, int site, Reply reply) {
    for (Procedure ending : endings) {
      long call = history.sent(ending, user, OPERATOR, site);
      reply.then(ended -> history.ended(call, ended.outcome(), 0));
    }
    return reply;
  }

  private Result onRequest(int scscf, Message request) {
    var holding = new Holding(scscf, CxMessages.subscriberIn(request));
    if (request.command() == Command.PUSH_PROFILE) {
      cluster.tally().add("profiles pushed", 1);
      profiles.replace(holding, chargingAddressIn(request));
      return Result.SUCCESS;
    }
    history.ended(
        history.sent(Procedure.TERMINATE_IN_IMS, holding.user, scscf, 0), Outcome.SUCCESS, 0);
    return profiles.remove(holding) == null ? Result.USER_UNKNOWN : Result.SUCCESS;
  }

  private MessageWriter begin(Command command, int scscf) {
    return Messages.begin(command, host(scscf), ++endToEndId);
  }

  private int partitionOf(int user) {
    return cluster.topology().partitionOf(TestSubscribers.packedImsi(user));
  }

  private static String chargingAddressIn(Message message) {
    return message
        .avps()
        .require(Avp.CHARGING_INFORMATION)
        .group()
        .require(Avp.PRIMARY_CHARGING_COLLECTION_FUNCTION_NAME)
        .text();
  }

  private static String host(int scscf) {
    return CxMessages.label(scscf) + "." + CX.domain();
  }
}
