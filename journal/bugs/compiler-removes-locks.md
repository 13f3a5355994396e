# The optimizing compiler removed locks of shared objects

A developer, which is a model, found the cause. The symptom is in [scale.md](../scale.md): 13 panels failed with a `ConcurrentModificationException` in
`TaskGroup.close`, on a set whose every access is synchronized. A concurrent set had hidden it.

**Reproduction.** A copy of `TaskGroup` and the hedge, called in a loop by 16 virtual threads, on Temurin 25.0.3. The table counts 3-second runs with the exception.

| JVM option | Runs |
| --- | --- |
| None | 20 of 26 |
| `-XX:-EliminateNestedLocks`, `-XX:-ReduceAllocationMerges` | 5 of 10, 7 of 10 |
| `-XX:TieredStopAtLevel=1`, `-XX:-DoEscapeAnalysis`, `-XX:-EliminateLocks` | 0 of 16 each |
| `-XX:-EstimateArgEscape` | 0 of 10 |

**Cause.** `-XX:+LogCompilation` shows that C2 removes the locks of `submit` and `close` as those of an object that does not escape. For a call that it does not
inline, it estimates from the bytecode which arguments escape. That estimate skips `invokedynamic`, and takes its operands for local to the thread. So an object that
is shared only through a lambda, here `this::runTasks`, loses its locks in the method that allocated it. Any class with that pattern was exposed, and the
cluster tests could not show it, because they ran without C2.

**Fix.** Every JVM runs with `-XX:-EstimateArgEscape`: the nodes, `bin/sonmar` and the tests. Each argument of such a call then escapes. `TaskGroup` has its plain set again.
`-XX:-EliminateLocks` was rejected, because it leaves the wrong estimate to other optimizations. Explicit locks in `TaskGroup` would fix one class only.
`EventProducer` has the pattern too, and runs with its application's options. By reading, it is safe: each use passes it to the native `notifyAll`, so it escapes.

**Cost.** Locks on objects that are passed to such calls stay. Scalar replacement is unaffected, because it never applied to them.

**Test.** `LockEliminationTest` runs a program with a node's options, and counts synchronized blocks that ran without their lock.
