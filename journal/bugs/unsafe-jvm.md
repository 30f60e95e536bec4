# The library and the bare jar ran with the compiler's fault

> OP1

OP1.

**How it showed.** `java -jar depot.jar` and the README's own command for the library ran without the option that avoids [the miscompilation](../decisions/jit-miscompilation.md). A reduced case gives a wrong number every time on JDK 25.0.3.

**Cause.** Only the launcher set the option, and neither a jar nor running code can.

**Fix.** `JitFault` reads the option. `Main` and `KCenter` refuse without it, and name it. Starting a second JVM was rejected, since killing the first would leave a node running.

**Cost.** Such commands must add two options. The core module requires `jdk.management`.

**Test.** `UnsafeJvmIT`, and `LibraryIT`, which now runs the README's command as it is printed.
