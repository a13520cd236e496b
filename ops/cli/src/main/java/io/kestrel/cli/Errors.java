package io.kestrel.cli;

import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a failure into one line. Only a bug, or HSS_DEBUG=1, adds a stack trace. */
final class Errors {
  private Errors() {}

  static int reportUsage(ParameterException e) {
    CommandLine command = e.getCommandLine();
    if ("Missing required subcommand".equals(e.getMessage())) {
      command.usage(command.getErr());
    } else {
      String advice =
          e instanceof UnmatchedArgumentException unknown && !unknown.getSuggestions().isEmpty()
              ? "did you mean '" + unknown.getSuggestions().getFirst() + "'?"
              : "see '" + command.getCommandSpec().qualifiedName() + " --help'";
      command.getErr().println("hss: " + e.getMessage() + "; " + advice);
    }
    return CommandLine.ExitCode.USAGE;
  }

  static int reportFailure(Exception failure, CommandLine command) {
    Throwable e = failure;
    while (isWrapper(e) && e.getCause() != null) {
      e = e.getCause();
    }
    command.getErr().println("hss: " + describe(e));
    if (isBug(e) || System.getenv("HSS_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  static int reportLostOutput(CommandLine command, int exitCode) {
    command.getErr().println("hss: the command has run, but its output could not all be written");
    return exitCode == CommandLine.ExitCode.OK ? CommandLine.ExitCode.SOFTWARE : exitCode;
  }

  private static String describe(Throwable e) {
    return switch (e) {
      case NoSuchFileException missing -> missing.getFile() + " does not exist";
      case AccessDeniedException denied -> denied.getFile() + " is closed to this user";
      case FileAlreadyExistsException taken -> taken.getFile() + " is in the way";
      default -> isBug(e) ? e.toString() : String.valueOf(e.getMessage());
    };
  }

  private static boolean isWrapper(Throwable e) {
    return e instanceof UncheckedIOException
        || e instanceof CompletionException
        || e instanceof ExecutionException;
  }

  private static boolean isBug(Throwable e) {
    return e.getMessage() == null
        || e instanceof Error
        || e instanceof NullPointerException
        || e instanceof IndexOutOfBoundsException
        || e instanceof ClassCastException;
  }
}
