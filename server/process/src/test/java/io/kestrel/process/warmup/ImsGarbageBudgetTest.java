package io.kestrel.process.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.agent.settings.Role;
import io.kestrel.check.CxMessages;
import io.kestrel.check.ShMessages;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.LocalNode;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.diameter.peer.RemoteNode;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.transport.Reactor;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** As {@link GarbageBudgetTest}, for Cx and Sh. It counts three sites, but not their peers. */
@Timeout(300)
class ImsGarbageBudgetTest {
  private static final int REGISTRATIONS = 10_000;
  private static final long BYTES_A_REQUEST = 11_500;
  private static final int PHONES_OF_A_PEER = 8;
  private static final CxMessages CX = new CxMessages(ScratchCluster.REALM);

  /** A registration, a change of its 2 KB document, and a call. */
  private static final List<Command> STEPS =
      List.of(
          Command.USER_AUTHORIZATION,
          Command.MULTIMEDIA_AUTH,
          Command.SERVER_ASSIGNMENT,
          Command.USER_DATA,
          Command.PROFILE_UPDATE,
          Command.SUBSCRIBE_NOTIFICATIONS,
          Command.LOCATION_INFO);

  private final Semaphore registrations = new Semaphore(0);
  private int peers;

  @Test
  void requestsAllocateNoMoreThanTheirBudget(@TempDir Path folder) throws Exception {
    try (var cluster = new ScratchCluster(folder, SplittableRandom::new)) {
      Reactor peerThread =
          new WarmUp(
                  cluster, new SplittableRandom(1), System.nanoTime(), () -> Duration.ofMinutes(5))
              .begin(
                  (connection, host) -> new Server(connection, host).peer,
                  Role.CSCF,
                  Role.APPLICATION_SERVER);
      for (int partition = 0; partition < ScratchCluster.TOPOLOGY.partitions(); partition++) {
        var put = new Provision.PutProfile(partition, catalogue());
        peerThread.execute(() -> store(cluster.operator, put));
      }
      registrations.acquire(REGISTRATIONS);

      long before = allocatedBeside(peerThread);
      registrations.drainPermits();
      registrations.acquire(REGISTRATIONS);
      long bytes = allocatedBeside(peerThread) - before;
      assertThat(bytes / REGISTRATIONS / STEPS.size()).isLessThan(BYTES_A_REQUEST);
    }
  }

  private static long allocatedBeside(Reactor thread) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    return CompletableFuture.supplyAsync(
            () -> threads.getTotalThreadAllocatedBytes() - threads.getCurrentThreadAllocatedBytes(),
            thread)
        .join();
  }

  private static void store(NodeClient operator, Provision.PutProfile put) {
    operator.call(
        put,
        operator.nowNanos(),
        answer -> {
          if (answer instanceof Answer.Refused) {
            store(operator, put);
          }
        });
  }

  private static List<Item> catalogue() {
    Profile usual = Profile.DEFAULT;
    return List.of(
        new ImsService(
            "volte",
            new ImsService.Domains(CX.domain(), CX.domain()),
            ImsService.Capabilities.ANY,
            List.of(),
            List.of(),
            List.of(),
            List.of("<InitialFilterCriteria>" + " ".repeat(5000) + "</InitialFilterCriteria>"),
            false),
        usual.with(usual.apns(), usual.attributes().with(Attribute.IMS, "volte")));
  }

  /** A CSCF and an application server in one. A Hop-by-Hop id is the number of a subscriber. */
  private final class Server implements Peer.Handler {
    final Peer peer;

    private final int number = peers++;
    private final MessageWriter out = new MessageWriter();
    private final Connection connection;
    private final byte[] origin;
    private int requests;

    Server(Connection connection, String host) {
      this.connection = connection;
      var self =
          new LocalNode(
              host,
              CX.domain(),
              List.of(Application.CX, Application.SH),
              LocalNode.DEFAULT_WATCHDOG_NANOS);
      origin = self.origin();
      peer = new Peer(connection, self, this, System::nanoTime, new SplittableRandom(number));
      peer.initiate();
    }

    @Override
    public void onOpen(RemoteNode remote) {
      for (int i = 0; i < PHONES_OF_A_PEER; i++) {
        ask(STEPS.getFirst(), number * PHONES_OF_A_PEER + i, 0);
      }
    }

    /** After a failure, the phone begins again. */
    @Override
    public void onMessage(Message answer, long arrivedNanos) {
      int next = Result.of(answer).isSuccess() ? STEPS.indexOf(answer.command()) + 1 : 0;
      if (next == STEPS.size()) {
        registrations.release();
      }
      ask(
          STEPS.get(next % STEPS.size()),
          answer.hopByHopId(),
          ShMessages.sequenceNumber(ShMessages.valueIn(answer)) + 1);
    }

    @Override
    public void onClose() {}

    private void ask(Command command, int user, int sequenceNumber) {
      out.beginRequest(command, user, ++requests)
          .putText(Avp.SESSION_ID, number + ";" + requests)
          .putApplication(command.application())
          .putNoStateMaintained()
          .putEncoded(origin)
          .putText(Avp.DESTINATION_REALM, CX.domain());
      switch (command) {
        case USER_AUTHORIZATION -> CX.uar(out, user);
        case MULTIMEDIA_AUTH -> CX.mar(out, user, number, new byte[0]);
        case SERVER_ASSIGNMENT ->
            CxMessages.putRestorationInfo(CX.sar(out, user, number, CxMessages.REGISTRATION), user);
        case USER_DATA -> ShMessages.udr(out, user);
        case PROFILE_UPDATE -> ShMessages.pur(out, user, ShMessages.value(0, sequenceNumber));
        case SUBSCRIBE_NOTIFICATIONS -> ShMessages.snr(out, user);
        default -> CX.lir(out, user);
      }
      connection.send(out.end());
    }
  }
}
