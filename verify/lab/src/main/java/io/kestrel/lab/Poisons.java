package io.kestrel.lab;

import com.sun.tools.attach.AgentInitializationException;
import com.sun.tools.attach.AgentLoadException;
import com.sun.tools.attach.AttachNotSupportedException;
import com.sun.tools.attach.VirtualMachine;
import io.kestrel.config.Member;
import io.kestrel.lab.poison.Dose;
import io.kestrel.lab.poison.PoisonAgent;
import io.kestrel.lab.process.ProcessStat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;

/** Plants bugs in a lab's processes. A process that starts again has them from its first step. */
public final class Poisons {
  private final LabFolder folder;

  public Poisons(LabFolder folder) {
    this.folder = folder;
  }

  public void plant(List<Member> members, Dose dose) throws IOException {
    Files.createDirectories(dir());
    writeJar();
    for (Member member : members) {
      List<Dose> doses = new ArrayList<>(Dose.read(fileOf(member)));
      doses.remove(dose);
      doses.add(dose);
      Dose.write(fileOf(member), doses);
    }
    for (Member member : members) {
      attach(member);
    }
  }

  /** Returns whether any of them had it. */
  public boolean cure(List<Member> members, String imsi) throws IOException {
    boolean found = false;
    for (Member member : members) {
      List<Dose> doses = new ArrayList<>(Dose.read(fileOf(member)));
      if (doses.removeIf(one -> one.imsi().equals(imsi))) {
        found = true;
        Dose.write(fileOf(member), doses);
        attach(member); // It then reads the file at once.
        Files.deleteIfExists(new Dose(imsi, Dose.Place.ENTRY).firstHitBeside(fileOf(member)));
      }
    }
    return found;
  }

  /** What a process of this release needs as it starts, if anything. */
  String javaOption(Member member) throws IOException {
    return Dose.read(fileOf(member)).isEmpty() ? "" : "-javaagent:" + jar() + "=" + fileOf(member);
  }

  private void attach(Member member) throws IOException {
    Optional<ProcessStat> running = folder.daemon(member.name()).stat();
    if (running.isEmpty()) {
      return;
    }
    try {
      VirtualMachine jvm = VirtualMachine.attach(Long.toString(running.get().pid()));
      try {
        jvm.loadAgent(jar().toString(), fileOf(member).toString());
      } finally {
        jvm.detach();
      }
    } catch (AttachNotSupportedException | AgentLoadException | AgentInitializationException e) {
      throw new LabException(
          member.name() + " is paused or runs another release, and was not reached: " + e);
    }
  }

  /** It only names the class, which every process has on its class path. */
  private void writeJar() throws IOException {
    if (!Files.exists(jar())) {
      var manifest = new java.util.jar.Manifest();
      Attributes main = manifest.getMainAttributes();
      main.put(Attributes.Name.MANIFEST_VERSION, "1.0");
      main.putValue("Premain-Class", PoisonAgent.class.getName());
      main.putValue("Agent-Class", PoisonAgent.class.getName());
      main.putValue("Can-Retransform-Classes", "true");
      new JarOutputStream(Files.newOutputStream(jar()), manifest).close();
    }
  }

  private Path dir() {
    return folder.root().resolve("poison");
  }

  private Path jar() {
    return dir().resolve("agent.jar");
  }

  private Path fileOf(Member member) {
    return dir().resolve(member.name());
  }
}
