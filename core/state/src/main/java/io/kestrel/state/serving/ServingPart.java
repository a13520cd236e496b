package io.kestrel.state.serving;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.part.ImsAccess;
import io.kestrel.state.part.NodeKind;
import io.kestrel.state.part.Part;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.SubscriberTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The IP-SM-GWs, AAA servers, AMFs and SMSFs of a partition. */
public final class ServingPart implements Part<ServingRequest.NodeChange> {
  private static final int SWEEPS = 249;

  public final AaaServers aaa;
  public final Amfs amfs;
  public final UdmRules udm;
  public final EarlierRules earlier;
  private final IpSmGateways gateways;
  private final ImsAccess ims;

  /** In the order of {@link NodeRegistration.Kind}. */
  private final List<Registrar> registrars;

  /** The rules of S6c read the tables of gateways and SMSFs too. */
  public ServingPart(
      ShardTables tables,
      ServingTable ofGateways,
      ServingTable ofSmsfs,
      SubscriberTable subscribers,
      OwedNotices notices,
      EpsAccess eps,
      ImsAccess ims) {
    this.ims = ims;
    var world = new Surroundings(subscribers, notices, eps, tables.memory);
    gateways = new IpSmGateways(ofGateways, world, ims);
    aaa = new AaaServers(new ServingTable(NodeRegistration.Kind.AAA_SERVER, tables.memory), world);
    amfs = new Amfs(new ServingTable(NodeRegistration.Kind.AMF, tables.memory), world);
    udm = new UdmRules(amfs, ofSmsfs, world);
    registrars = List.of(gateways.registrar, aaa.registrar, amfs.registrar, udm.smsfs.registrar);
    earlier = new EarlierRules(registrars, aaa, subscribers, notices);
  }

  public List<? extends NodeKind> kinds() {
    return registrars;
  }

  public static Encoder write(ServingRequest.NodeChange change, Level level, Encoder out) {
    level.require(change.level());
    return out.put(change);
  }

  /** Returns null if the tag is another part's. */
  public static Request.@Nullable Change read(int tag, Decoder in) {
    return switch (tag) {
      case 231 -> ServingRequest.RegisterGateway.decode(in);
      case 232 -> ServingRequest.AssignAaa.decode(in);
      case 241 -> UdmRequest.RegisterAmf.decode(in);
      case 242 -> UdmRequest.PurgeAmf.decode(in);
      case 243 -> UdmRequest.Subscribe.decode(in);
      case 244 -> UdmRequest.RegisterSmsf.decode(in);
      case 245 -> UdmRequest.ReleaseSmsf.decode(in);
      case 246 -> UdmRequest.StoreGateway.decode(in);
      case 248 -> UdmRequest.Review.decode(in);
      default -> null;
    };
  }

  @Override
  public Answer apply(Applying entry, ServingRequest.NodeChange change) {
    return switch (change) {
      case ServingRequest.RegisterGateway pur ->
          ims.forShUser(pur.user(), row -> gateways.apply(entry, row, pur));
      case ServingRequest.AssignAaa sar -> aaa.apply(entry, sar);
      case UdmRequest.Write write -> udm.apply(entry, write);
      case UdmRequest.Review review -> udm.review(entry, review.imsi());
    };
  }

  /** An AAA server must hear of a gateway that an MME or an SMF has chosen. */
  public void onGatewayStored(Applying entry, int row) {
    if (entry.since(Level.V10)) {
      aaa.registrar.review(entry, row);
    } else {
      earlier.onSubscriber(entry, row, false);
    }
  }

  /** At the first entry of level 10. A sweep gives each node its {@link Knowledge.Digest}. */
  public void beginLevel10() {
    registrars.forEach(Registrar::beginSweep);
  }

  public List<NodeRegistration> nodesOf(int row) {
    List<NodeRegistration> nodes = new ArrayList<>(0);
    for (Registrar each : registrars) {
      NodeRegistration node = each.table.node(row);
      if (node != null && (each != udm.smsfs.registrar || each.eps.servingSmsf(row) != null)) {
        nodes.add(node);
      }
    }
    return nodes;
  }

  /** The cut-off that waits for the Reset of the row's range, if any, as a backup holds it. */
  public List<Debt.Cause> deferredCutOff(int row) {
    Suspects servers = aaa.registrar.suspects;
    Suspects ofAmfs = amfs.registrar.suspects;
    if (!(servers.isDue(row) || ofAmfs.isDue(row)) || !amfs.registrar.eps.awaitsReset(row)) {
      return List.of();
    }
    boolean forGood = servers.isDueForGood(row) || ofAmfs.isDueForGood(row);
    return List.of(forGood ? Debt.Cause.UNSEEN_OLD_SIM : Debt.Cause.UNSEEN_CUT_OFF);
  }

  public Answer renewCutOff(int row, Debt.Cause cause) {
    amfs.registrar.eps.awaitReset(row);
    aaa.registrar.suspects.defer(row, cause == Debt.Cause.UNSEEN_OLD_SIM);
    amfs.registrar.suspects.defer(row, cause == Debt.Cause.UNSEEN_OLD_SIM);
    return Answer.DONE;
  }

  public void restore(Applying entry, int row, List<NodeRegistration> saved) {
    saved.forEach(node -> registrars.get(node.kind().ordinal()).restore(entry, row, node));
  }

  @Override
  public void vacate(Applying entry, int row) {
    registrars.forEach(each -> each.table.vacate(row));
  }

  @Override
  public void save(Chunks chunks) {
    registrars.forEach(each -> each.save(chunks));
    aaa.revoked.save(chunks);
    amfs.moved.save(chunks);
    if (bytes() > 0) {
      chunks.add(SWEEPS, out -> out.putAll(registrars, each -> each.saveSweep(out)));
    }
  }

  @Override
  public boolean load(int kind, Decoder in) {
    if (kind == NewlyRevoked.CHUNK) {
      aaa.revoked.load(in);
      return true;
    }
    if (kind == MovedAmfs.CHUNK) {
      amfs.moved.load(in);
      return true;
    }
    if (kind == SWEEPS) {
      registrars.subList(0, in.getInt()).forEach(each -> each.loadSweep(in));
      return true;
    }
    return registrars.stream().anyMatch(each -> each.load(kind, in));
  }

  @Override
  public void onRowsLoaded(int firstRow) {}

  @Override
  public long bytes() {
    return registrars.stream().mapToLong(Registrar::bytes).sum();
  }

  @Override
  public void close() {
    registrars.forEach(Registrar::close);
  }
}
