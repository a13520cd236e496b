package io.kestrel.cli;

import io.kestrel.lab.command.LabCommand;
import io.kestrel.lab.trial.BenchCommand;
import io.kestrel.lab.trial.DemoCommand;
import io.kestrel.load.CheckCommand;
import io.kestrel.load.LoadCommand;
import io.kestrel.operator.ApnCommand;
import io.kestrel.operator.AuditCommand;
import io.kestrel.operator.CatalogueCommand;
import io.kestrel.operator.ChangesCommand;
import io.kestrel.operator.ForgetCommand;
import io.kestrel.operator.ImsCommand;
import io.kestrel.operator.PartitionCommand;
import io.kestrel.operator.PeersCommand;
import io.kestrel.operator.ProfileCommand;
import io.kestrel.operator.ResetCommand;
import io.kestrel.operator.RoamingCommand;
import io.kestrel.operator.SiteCommand;
import io.kestrel.operator.StatusCommand;
import io.kestrel.operator.SubscriberCommand;
import io.kestrel.operator.TokenCommand;
import io.kestrel.operator.TraceCommand;
import io.kestrel.operator.cluster.ClusterCommand;
import io.kestrel.operator.cluster.DrainNodeCommand;
import io.kestrel.operator.cluster.InitCommand;
import io.kestrel.operator.transfer.BackupCommand;
import io.kestrel.operator.transfer.ExportCommand;
import io.kestrel.operator.transfer.ImportCommand;
import io.kestrel.operator.transfer.RestoreCommand;
import io.kestrel.process.AgentCommand;
import io.kestrel.process.NodeCommand;
import io.kestrel.simulator.SimulateCommand;
import java.time.Duration;
import java.util.List;
import java.util.ResourceBundle;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code hss} command. Each module brings its own subcommands. */
@Command(
    name = "hss",
    description = "Kestrel HSS: a home subscriber server for three sites.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    versionProvider = Hss.Version.class)
public final class Hss {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          PrepareCommand.class,
          InitCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          AgentCommand.class,
          StatusCommand.class,
          PeersCommand.class,
          TokenCommand.class,
          SubscriberCommand.class,
          ProfileCommand.class,
          ApnCommand.class,
          RoamingCommand.class,
          ImsCommand.class,
          CatalogueCommand.class,
          ImportCommand.class,
          ExportCommand.class,
          ChangesCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          AuditCommand.class,
          SiteCommand.class,
          PartitionCommand.class,
          ResetCommand.class,
          ForgetCommand.class,
          TraceCommand.class,
          LabCommand.class,
          SimulateCommand.class,
          BenchCommand.class,
          LoadCommand.class,
          CheckCommand.class,
          CommandLine.HelpCommand.class);

  private Hss() {}

  public static void main(String[] args) {
    System.exit(commandLine(args).execute(args));
  }

  /** Holds only the command that the arguments name, since reading them all takes a second. */
  public static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(command -> !command.getAnnotation(Command.class).helpCommand())
            .filter(command ->
                args.length > 0 && command.getAnnotation(Command.class).name().equals(args[0]))
            .toList();
    var line = new CommandLine(new Hss());
    (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
    CommandLine node = line.getSubcommands().get("node");
    if (node != null) {
      node.addSubcommand(DrainNodeCommand.class).addSubcommand(DrainNodeCommand.Undo.class);
    }
    return line.registerConverter(Duration.class, Durations::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionStrategy(Hss::run)
        .setParameterExceptionHandler((e, _) -> Errors.reportUsage(e))
        .setExecutionExceptionHandler((e, command, _) -> Errors.reportFailure(e, command));
  }

  private static int run(CommandLine.ParseResult parsed) {
    int exitCode = new CommandLine.RunLast().execute(parsed);
    parsed.asCommandLineList().forEach(command -> command.getOut().flush());
    return System.out.checkError()
        ? Errors.reportLostOutput(parsed.commandSpec().commandLine(), exitCode)
        : exitCode;
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = ResourceBundle.getBundle("io.kestrel.cli.build").getString("version");
      return new String[] {"Kestrel HSS " + version};
    }
  }
}
