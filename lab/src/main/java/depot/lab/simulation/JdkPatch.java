package depot.lab.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import depot.lab.simulation.jdk.JdkHooks;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/// Writes the classes that `--patch-module` puts into `java.base`, by editing those of the running
/// JDK to call [JdkHooks]. With them, ordinary blocking code runs in simulated time. See
/// journal/decisions/simulation.md.
final class JdkPatch {
  private static final ClassDesc HOOKS = ClassDesc.of(JdkHooks.class.getName());
  private static final String VIRTUAL_THREAD = "java/lang/VirtualThread";
  private static final String CONCURRENT = "java/util/concurrent/";

  /// The classes whose readings of the system's clocks are replaced: all that compute timeouts or
  /// the time of day, and the one that salts the order of `Set.of` and `Map.of` with the time.
  private static final Pattern CLOCK_READERS =
      Pattern.compile(
          "java/(util/concurrent/.*|lang/(Virtual)?Thread|time/Clock.*|util/ImmutableCollections)");

  private final Path original = Path.of(URI.create("jrt:/java.base"));
  private final Map<String, byte[]> edited = new TreeMap<>();

  private JdkPatch() {}

  /// @throws IllegalStateException if this JDK lacks a method that must be edited
  static void write(Path directory) throws IOException {
    var patch = new JdkPatch();
    patch.replaceClocks();
    patch.replaceThreads();
    for (Class<?> hook : JdkHooks.class.getNestMembers()) {
      String name = hook.getName().replace('.', '/');
      try (var in = Objects.requireNonNull(hook.getResourceAsStream("/" + name + ".class"))) {
        patch.edited.put(name, in.readAllBytes());
      }
    }
    for (var entry : patch.edited.entrySet()) {
      Path file = directory.resolve(entry.getKey() + ".class");
      Files.createDirectories(file.getParent());
      Files.write(file, entry.getValue());
    }
  }

  private void replaceClocks() throws IOException {
    CodeTransform simulatedTime =
        (code, element) -> {
          if (element instanceof InvokeInstruction call
              && call.owner().name().equalsString("java/lang/System")
              && call.name().stringValue().matches("nanoTime|currentTimeMillis")) {
            callHook(code, call.name().stringValue());
          } else {
            code.with(element);
          }
        };
    try (var files = Files.walk(original.resolve("java"))) {
      for (Path file : files.toList()) {
        String name = original.relativize(file).toString().replaceFirst("\\.class$", "");
        if (CLOCK_READERS.matcher(name).matches()
            && Files.isRegularFile(file)
            && new String(read(name), ISO_8859_1).contains("java/lang/System")) {
          edit(name, ClassTransform.transformingMethodBodies(simulatedTime));
        }
      }
    }
    delegate("java/time/Clock", "currentInstant", "currentInstant");
    delegate(CONCURRENT + "ThreadLocalRandom", "nextSeed", "nextRandom");
  }

  private void replaceThreads() throws IOException {
    delegate(VIRTUAL_THREAD, "schedule", "schedule");
    delegate(VIRTUAL_THREAD, "hashCode", "threadHash");
    delegate(VIRTUAL_THREAD, "parkOnCarrierThread", "parkPinned");
    precede(VIRTUAL_THREAD, "runContinuation", "mounted");
    // The event loop hands monitors on by itself.
    replace(VIRTUAL_THREAD, "unblockVirtualThreads", (_, code) -> code.return_());

    precede("java/lang/Thread", "start", "startPlatformThread");
    makeVirtual("java/lang/ThreadBuilders$PlatformThreadBuilder", "unstarted");
    makeVirtual("java/lang/ThreadBuilders$PlatformThreadFactory", "newThread");
    delegate(CONCURRENT + "Executors$DefaultThreadFactory", "newThread", "newPoolThread");
    ClassDesc task = ClassDesc.ofInternalName(CONCURRENT + "ForkJoinTask");
    replace(
        CONCURRENT + "ForkJoinTask",
        "fork",
        (_, code) ->
            code.aload(0).dup().invokevirtual(task, "doExec", ConstantDescs.MTD_void).areturn());
    delegate(CONCURRENT + "ForkJoinPool", "poolSubmit", "submit");
    delegate(CONCURRENT + "ForkJoinPool", "scheduleDelayedTask", "submitLater");
  }

  /// Makes a method pass its receiver and its arguments to a hook, and do nothing else.
  private void delegate(String owner, String method, String hook) throws IOException {
    replace(
        owner,
        method,
        (replaced, code) -> {
          MethodTypeDesc type = replaced.methodTypeSymbol();
          if (!replaced.flags().has(AccessFlag.STATIC)) {
            code.aload(0);
          }
          for (int i = 0; i < type.parameterCount(); i++) {
            code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
          }
          callHook(code, hook);
          if (!type.returnType().isPrimitive()) {
            code.checkcast(type.returnType());
          }
          code.return_(TypeKind.from(type.returnType()));
        });
  }

  private void makeVirtual(String builder, String method) throws IOException {
    replace(
        builder,
        method,
        (_, code) -> {
          code.aload(0)
              .invokevirtual(
                  ClassDesc.ofInternalName(builder),
                  "nextThreadName",
                  MethodTypeDesc.of(ConstantDescs.CD_String))
              .aload(1);
          callHook(code, "newThread");
          code.areturn();
        });
  }

  /// Makes a method pass its receiver to a hook first.
  private void precede(String owner, String method, String hook) throws IOException {
    replace(
        owner,
        method,
        (replaced, code) -> {
          callHook(code.aload(0), hook);
          replaced.code().orElseThrow().forEach(code::with);
        });
  }

  private void replace(String owner, String method, BiConsumer<MethodModel, CodeBuilder> body)
      throws IOException {
    var found = new AtomicBoolean();
    edit(
        owner,
        (type, element) -> {
          if (element instanceof MethodModel old && old.methodName().equalsString(method)) {
            found.set(true);
            type.transformMethod(
                old,
                (replacement, part) -> {
                  if (part instanceof CodeModel) {
                    replacement.withCode(code -> body.accept(old, code));
                  } else {
                    replacement.with(part);
                  }
                });
          } else {
            type.with(element);
          }
        });
    if (!found.get()) {
      throw new IllegalStateException(
          "JDK %s has no %s.%s: adapt JdkPatch to it".formatted(Runtime.version(), owner, method));
    }
  }

  private void edit(String name, ClassTransform transform) throws IOException {
    ClassFile format = ClassFile.of();
    edited.put(name, format.transformClass(format.parse(read(name)), transform));
  }

  private byte[] read(String name) throws IOException {
    byte[] bytes = edited.get(name);
    return bytes == null ? Files.readAllBytes(original.resolve(name + ".class")) : bytes;
  }

  private static void callHook(CodeBuilder code, String name) {
    Method hook =
        Arrays.stream(JdkHooks.class.getMethods())
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    code.invokestatic(HOOKS, name, CallRedirects.typeOf(hook));
  }
}
