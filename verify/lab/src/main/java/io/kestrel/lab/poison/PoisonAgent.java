package io.kestrel.lab.poison;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import io.kestrel.protocol.Digits;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A Java agent that rewrites four methods, so that they go wrong for the IMSIs of a file. */
public final class PoisonAgent {
  private static final String INDEX = "io.kestrel.store.KeyIndex";
  private static final String MACHINE = "io.kestrel.state.PartitionMachine";
  private static final String LOG = "io.kestrel.node.procedure.PartitionLog";
  private static final String DIGITS = "io.kestrel.agent.messages.DigitAvps";
  private static final long POLL_NANOS = 100_000_000;

  /** A method, and what it calls before each return. */
  private record Hook(String method, String parameters, Consumer<CodeBuilder> call) {}

  private static final Map<String, Hook> HOOKS =
      Map.of(
          INDEX,
          new Hook("find", "(J)", code -> call(code.lload(1), "onLookUp", CD_long)),
          MACHINE,
          new Hook(
              "apply", "(J", code -> call(code.aload(0).lload(1), "onApplied", CD_Object, CD_long)),
          LOG,
          new Hook("state", "()", code -> call(code.dup(), "onState", CD_Object)),
          DIGITS,
          new Hook("text", "(", code -> call(code.dup2(), "onRead", CD_long)));

  private record Plan(Path file, long[] keys, List<Dose> doses, List<Dose> flips) {}

  /** The threads whose present entry has looked a poisoned subscriber up. */
  private static final Map<Thread, Dose> TOUCHED = new ConcurrentHashMap<>();

  private static volatile Plan plan = new Plan(Path.of(""), new long[0], List.of(), List.of());
  private static boolean installed;

  private PoisonAgent() {}

  public static void premain(String file, Instrumentation jvm)
      throws UnmodifiableClassException, ClassNotFoundException {
    agentmain(file, jvm);
  }

  public static synchronized void agentmain(String file, Instrumentation jvm)
      throws UnmodifiableClassException, ClassNotFoundException {
    load(Path.of(file));
    if (installed) {
      return;
    }
    installed = true;
    jvm.addTransformer(new Rewriter(), true);
    for (String name : HOOKS.keySet()) {
      jvm.retransformClasses(Class.forName(name, false, ClassLoader.getSystemClassLoader()));
    }
    Thread.ofPlatform()
        .daemon()
        .name("poison")
        .start(() -> {
          while (true) {
            LockSupport.parkNanos(POLL_NANOS);
            load(Path.of(file));
          }
        });
  }

  public static void onLookUp(long key) {
    if (isListed(key)) {
      boolean inAnEntry = isCalledBy(MACHINE + ".apply");
      Dose dose = find(key, inAnEntry ? Dose.Place.ENTRY : Dose.Place.CALL);
      if (dose == null && inAnEntry) {
        dose = find(key, Dose.Place.EFFECT);
      }
      if (dose != null && !inAnEntry && !isCalledBy("io.kestrel.node.Evidence")) {
        throw bug(dose);
      }
      // The end of a notice can come with anyone's entry.
      if (dose != null && inAnEntry && !isCalledBy("io.kestrel.state.notice.OwedNotices")) {
        TOUCHED.put(Thread.currentThread(), dose);
      }
    }
  }

  public static void onApplied(Object machine, long index) {
    Dose dose = TOUCHED.isEmpty() ? null : TOUCHED.remove(Thread.currentThread());
    if (dose == null || index < firstHit(dose, index)) {
      return;
    } else if (dose.place() != Dose.Place.EFFECT) {
      throw bug(dose);
    }
    SilentFaults.bar(((PartitionMachine) machine).state(), dose);
    TOUCHED.remove(Thread.currentThread()); // That has looked it up again.
  }

  public static void onState(Object state) {
    Plan now = plan;
    for (int i = 0; i < now.flips.size(); i++) {
      Dose dose = now.flips.get(i);
      SilentFaults.flipABit((PartitionState) state, dose, dose.firstHitBeside(now.file));
    }
  }

  public static void onRead(long digits) {
    Dose dose = isListed(digits) ? find(digits, Dose.Place.AGENT) : null;
    if (dose != null) {
      throw bug(dose);
    }
  }

  private static long firstHit(Dose dose, long index) {
    Path note = dose.firstHitBeside(plan.file);
    try {
      if (Files.exists(note)) {
        return Long.parseLong(Files.readString(note));
      } else if (isCalledBy("io.kestrel.node.Reload")
          || isCalledBy("io.kestrel.node.Shard.<init>")) {
        return Long.MAX_VALUE;
      }
      Files.writeString(note, Long.toString(index));
      return index;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isListed(long key) {
    for (long listed : plan.keys) {
      if (listed == key) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Dose find(long key, Dose.Place place) {
    var wanted = new Dose(Digits.unpack(key), place);
    return plan.doses.contains(wanted) ? wanted : null;
  }

  private static boolean isCalledBy(String prefix) {
    return StackWalker.getInstance()
        .walk(frames ->
            frames.anyMatch(
                one -> (one.getClassName() + "." + one.getMethodName()).startsWith(prefix)));
  }

  private static RuntimeException bug(Dose dose) {
    return new IllegalStateException("the lab has poisoned " + dose.imsi());
  }

  private static void load(Path file) {
    try {
      List<Dose> doses = Dose.read(file);
      long[] keys = doses.stream().mapToLong(one -> Digits.pack(one.imsi())).toArray();
      List<Dose> flips =
          doses.stream()
              .filter(one ->
                  one.place() == Dose.Place.MEMORY && !Files.exists(one.firstHitBeside(file)))
              .toList();
      plan = new Plan(file, keys, doses, flips);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void call(CodeBuilder code, String hook, ClassDesc... parameters) {
    code.invokestatic(
        ClassDesc.of(PoisonAgent.class.getName()), hook, MethodTypeDesc.of(CD_void, parameters));
  }

  private static final class Rewriter implements ClassFileTransformer {
    @Override
    public byte @Nullable [] transform(
        @Nullable ClassLoader loader,
        @Nullable String name,
        @Nullable Class<?> redefined,
        @Nullable ProtectionDomain domain,
        byte[] bytes) {
      Hook hook = name == null ? null : HOOKS.get(name.replace('/', '.'));
      if (hook == null) {
        return null;
      }
      CodeTransform beforeReturns =
          (CodeBuilder code, CodeElement element) -> {
            if (element instanceof ReturnInstruction) {
              hook.call.accept(code);
            }
            code.with(element);
          };
      return ClassFile.of()
          .transformClass(
              ClassFile.of().parse(bytes),
              ClassTransform.transformingMethodBodies(
                  method ->
                      method.methodName().equalsString(hook.method)
                          && method.methodType().stringValue().startsWith(hook.parameters),
                  beforeReturns));
    }
  }
}
