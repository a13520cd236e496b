package io.kestrel.lab.command;

import io.kestrel.config.Member;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Poisons;
import io.kestrel.lab.poison.Dose;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss lab poison}. */
@Command(name = "poison", description = "Make the running code go wrong for one subscriber.")
final class PoisonCommand implements Callable<Integer> {
  @Mixin LabDirOption dir = new LabDirOption();

  @Parameters(paramLabel = "IMSI", description = "The subscriber.")
  String imsi = "";

  @Option(
      names = "--at",
      split = ",",
      paramLabel = "TARGET",
      description = "Sites or processes (default: all).")
  List<String> targets = List.of();

  @Option(
      names = "--in",
      paramLabel = "PLACE",
      description = {
        "entry (default): as its change is applied; call: in a shard; or agent.",
        "These throw nothing, and make a site differ. effect: its next change bars it too;"
            + " memory: a bit of its key flips."
      })
  Dose.Place place = Dose.Place.ENTRY;

  @Option(names = "--cure", description = "Take the bug out again.")
  boolean cures;

  @Override
  public Integer call() throws Exception {
    if (!imsi.matches("[0-9]{6,15}")) {
      throw new LabException("an IMSI has 6 to 15 digits");
    }
    Lab lab = dir.lab();
    List<Member> members =
        targets.isEmpty()
            ? lab.folder().cluster().members()
            : targets.stream().flatMap(one -> lab.processes().named(one).stream()).toList();
    var poisons = new Poisons(lab.folder());
    if (!cures) {
      poisons.plant(members, new Dose(imsi, place));
    } else if (!poisons.cure(members, imsi)) {
      throw new LabException(imsi + " is not poisoned there");
    }
    return 0;
  }
}
