# A miscompilation by the JIT

> Why every JVM runs with one optimisation off

**Problem.** The first audits of uniform data died now and then with a `NullPointerException` on a
value that cannot be null: `visit(first ? left : right, first ? leftBall : rightBall)`, where both
balls had just been constructed and read. That points at the JIT, not at the source.

**Trial.** Temurin 25.0.3, `lab/run curve uniform-2d --points 5000000 --seconds 0`, a new JVM each time:

| JVM | Runs | Failed |
|---|---|---|
| Defaults | 18 | 4 |
| `-XX:-DoEscapeAnalysis` | 4 | 0 |
| `-XX:-ReduceAllocationMerges` | 14 | 0 |

C2 replaces a choice between two fresh objects by their fields, and must rebuild the object if it
deoptimises. That optimisation has a history of such faults (JDK-8347718, JDK-8335977). The sample is
small, and we did not reduce this one to a test case for the JDK.

**Choice.** Rewriting the one expression would hide the crash that we saw, but the same fault
could as well hand back the *other* object, and that would be a wrong radius with no error. So we did both: the walk
branches instead of choosing, and every JVM that we start turns the optimisation off. First plans
took 0.90 to 1.06 s with all escape analysis off and 1.00 s with it on, so the optimisation gains us nothing.
Any other JVM [is refused](../bugs/unsafe-jvm.md).
