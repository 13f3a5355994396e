# Four campaigns broke the progress limit, and the fault test was then eased

A developer, which is a model, repeated them. With seeds 109, 123, 126 and 128 on 8 cores, a script of schema changes had waited 126 to 136 s, against a limit of
120 s ([overload.md](../overload.md)). `bench chaos` then turned off the optimizing compiler whenever its nodes outnumbered the cores.

**Repetition.** At commit 38dfce0e, with that compiler, `--faults 50` under `taskset` on 8 cores, while other work loaded the 32-core host to between 27 and 70.
All four passed, in one run each. The longest waits were 35, 74, 59 and 48 s.

No change aimed at this stall, so the pass does not show that a cause is gone. The campaigns had 14,000 to 22,000 operations, against a mean of 34,000 before, so they recovered
about twice as fast: from the class archive, which is newer than the failures, or from faster cores. Slower hosts may still break the limit.

**Change.** `bench chaos` keeps the optimizing compiler from 8 cores up. `ViewFaultTest` always has it. Running without it had also hidden [a bug](compiler-removes-locks.md).

**A gap in the checkers.** After a delete of unknown outcome, every later absence of its key was accepted. `SingleDeleteChecker` requires another delete for each time that
the key vanishes; see `CheckerTest.rejectsOrderThatVanishesTwiceAfterOneUnknownDelete`.
