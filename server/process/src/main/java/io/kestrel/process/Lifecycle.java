package io.kestrel.process;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.codec.Endpoint;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Configuration;
import io.kestrel.transport.Reactor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** What nodes and agents have in common: start, reload when told or when files change, and stop. */
final class Lifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);
  private static final long POLL_MILLIS = 250;

  interface Starter {
    Service start(Configuration configuration) throws IOException, InterruptedException;
  }

  private enum Signal {
    HUP,
    TERM,
    INT
  }

  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  // If picocli required it, so it would for 'hss node drain'.
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The process's file, as 'hss init' made it.")
  Path file = Path.of("");

  @Option(
      names = "--notify-socket",
      paramLabel = "PATH",
      description = "Where to report readiness and health to systemd: its $$NOTIFY_SOCKET.")
  String notifySocket = "";

  private final BlockingQueue<Signal> signals = new LinkedBlockingQueue<>();

  /** Returns once the service has been told to stop, and has. */
  void run(Endpoint.Role role, Starter starter) throws IOException, InterruptedException {
    if (file.toString().isEmpty()) {
      throw new ParameterException(
          command.commandLine(), "Missing required option: '--config=FILE'");
    }
    // Until the service has started, the other signals keep their meaning: exit at once.
    handle(Signal.HUP);
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Reactor.stopProcess(failure));
    TrainedClasses.initialise();
    FileWatch watch = new FileWatch(file);
    watch.follow();
    Configuration running = Configuration.load(file, role);
    Service service = starter.start(running);
    handle(Signal.TERM);
    handle(Signal.INT);
    Systemd systemd = new Systemd(notifySocket, service.reactors());
    systemd.ready();
    LOG.info("{} has started", running.self().name());
    Signal signal;
    boolean due = false;
    FutureTask<Configuration> loading = null;
    while ((signal = signals.poll(POLL_MILLIS, TimeUnit.MILLISECONDS)) == null
        || signal == Signal.HUP) {
      systemd.aliveIfTurning();
      due |= signal != null;
      if (loading == null && (watch.hasSettledOnChange() || due)) {
        due = false;
        loading = load(role, watch);
      }
      if (loading != null) {
        try {
          Configuration next = loading.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
          next.checkReloadOf(running);
          service.reload(next);
          service.setReloadRefused(false);
          running = next;
          LOG.info("Reloaded the configuration");
        } catch (TimeoutException _) {
          continue;
        } catch (ExecutionException e) {
          // Even an error in a parser: the same file is about to reach every other process.
          refuse(service, requireNonNullElse(e.getCause(), e));
        } catch (ConfigException
            | IOException
            | UncheckedIOException
            | IllegalArgumentException e) {
          refuse(service, e);
        }
        loading = null;
      }
    }
    LOG.info("{} is stopping", running.self().name());
    service.stop();
    LOG.info("{} has stopped", running.self().name());
  }

  /** On a thread of its own, since a key command can take as long as the watchdog allows. */
  private FutureTask<Configuration> load(Endpoint.Role role, FileWatch watch) {
    var loading =
        new FutureTask<>(() -> {
          watch.follow();
          return Configuration.load(file, role);
        });
    Thread.ofPlatform().daemon().name("reload").start(loading);
    return loading;
  }

  private static void refuse(Service service, Throwable reason) {
    service.setReloadRefused(true);
    LOG.warn("Keeping the running configuration: {}", reason.getMessage());
  }

  /** sun.misc.Signal is the JDK's only way, and naming it is a warning that cannot be silenced. */
  private void handle(Signal signal) {
    Runnable action = () -> signals.add(signal);
    try {
      Class<?> signalClass = Class.forName("sun.misc.Signal");
      Class<?> handlerClass = Class.forName("sun.misc.SignalHandler");
      var run = MethodHandles.lookup().bind(action, "run", MethodType.methodType(void.class));
      Object handler =
          MethodHandleProxies.asInterfaceInstance(
              handlerClass, MethodHandles.dropArguments(run, 0, signalClass));
      signalClass
          .getMethod("handle", signalClass, handlerClass)
          .invoke(
              null, signalClass.getConstructor(String.class).newInstance(signal.name()), handler);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot handle SIG" + signal, e);
    }
  }
}
