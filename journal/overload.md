# Overload after restarts

## Problem

`bench chaos --seed 109 --faults 50` failed its progress check on 8 virtual cores. The first guess was a backlog after the restart of
all nodes. In fact the 13 JVMs were overloaded before the first fault:

| No faults, 80 operations a second | Median event read in each 30 s | Cores in use after 3 minutes |
| --- | --- | --- |
| Default compilers | 14, 10, 1.9, 0.2, under 0.1 s | 4.6 to 6.3 |
| C1 only | 0.3, 0.1, 0.2, 0.2, 0.2 s | 7.5 |

C2 takes 2.3 cores for 100 s, the code that awaits it is slowed by profiling, and each restart begins that again. A warm profile is
flat. C1 alone was rejected, since it would cost every small cluster its throughput. Three things fed the overload:

- Each of about 800 running queries polled a worker four times a second, and outlived its cut.
- Slow DDL clients left more scratch tables, and `sonmar.cut_offsets` sent two requests for each table, one table after another.
- About 60 threads were runnable. The scan threads, at nice 10, got 0.1 core.

## Trials

Each row is one run of seed 109, on one of two hosts whose speed varies, so differences of a few points mean nothing.

| Change | Lowest success rate of a type | Result |
| --- | --- | --- |
| None | 54% | Schema changes stalled for 133 s; the limit is 120 s |
| Admission, newest first under a backlog | 34% | Worse. Scripts starved at one step, gave up, and left their tables behind. |
| Admission, oldest first; one C2 thread; scans at nice 0 (18 faults) | 38% | Queries started as their clients gave up |
| No admission; one C2 thread and less profiling (18 faults) | 34% | No gain |
| Admission that lets new statements pass; one offsets request for each worker | | Stopped at 400 s: its rounds were no faster than without |
| That, with every JVM sized for 3 cores | 64% | Passed |
| That, with the cores divided among each role's nodes in place of 3 | 58% | Schema changes stalled for 132 s |
| The same without admission, on the faster host | 57% | Passed, with 821 expired cuts against 333 |
| Chosen: with admission, scans at nice 2, tiering's compilers at nice 5; workers now use G1 | 57% | Passed |

A thread dump then showed about 300 running queries on a gateway after the loss of all workers, because their shapes had been fast
before it. A query that runs for 3 s now ends its shape's bypass. That showed no gain: the next run of seed 109 had 53% and a stall of
126 s, and 3 of 9 new seeds [failed](fault-testing.md#campaigns-before-release-030) on that stall too. The problem is not solved. A script has about
20 statements, and with seed 128 the slowest spanned several consecutive outages.

The queue refuses nothing: a timeout would fail the queries of a closed loop of analysts, which succeed if they wait. Writes have no
admission control. `TRUNCATE` is the slowest DDL step, at a mean of 7 s against 2 s, probably because its compare-and-set spans a cut round.

## Panels behind analysts

Beside 400 analysts in a closed loop, 828 of 1,385 refreshes timed out. The guess was the workers' memory. A thread dump showed 258 queries waiting for admission. A panel that took over 100 ms once lost its
bypass, its later queries timed out in the queue behind the analysts, and so it never became fast again. A second dump showed about 300 analysts running against a limit of 32, because every panel that ended raised that limit.

| Change | Failed refreshes | Median | p99 | Load average |
| --- | --- | --- | --- | --- |
| None | 828 of 1,385 | Timeout | Timeout | 150 |
| Each shape may run once, plus once for each of its own successes in the last second | 0 of 1,500 | 132 ms | 516 ms | 250 |
| That, and the ends of fast shapes admit no slow queries | 0 of 1,481 | 64 ms | 618 ms | 213 |

Each row is one run with 100 refreshes a second on 32 shared cores, so only the failures are significant. Without analysts the p99 was about 30 ms, so they still delay panels. Their first executions
also count as a burst, and start views that are too large to keep before they scan.
