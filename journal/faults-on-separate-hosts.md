# Faults on separate hosts

## Problem

On one machine, a killed process keeps its unsynced writes, and no packet is ever lost. So `bench chaos --gateways` ran
against seven hosts in three zones, with the faults injected from outside. [docs/guarantees.md](../docs/guarantees.md) has the
figures. No safety checker failed in any run; all that follows is about progress.

## A wrong clock stopped tiering

One tiering host ran an hour ahead for 15 s and committed a snapshot. After that, every commit of the table failed inside
Iceberg with "Expected sorted snapshot log entries", and the run could not finish. `ClusterClock` covered cuts and pins, but
not the timestamps that Iceberg takes itself. The simulation found the same fault within minutes of this run. With its fix, the same
seed and schedule pass.

## Reads did not recover after a restart of all nodes

Seed 105 on an 8-core host failed after 46 faults: no read succeeded within 120 s of a `kill-all`. Other seeds needed 70 to
100 s for such a round.

| Step | Evidence or result |
| --- | --- |
| First guess: ZooKeeper's restart guard | Wrong. The quorum was back after 9 s and the log after 16 s. |
| A gateway's thread dump | 602 threads waited for the catalog cache's lock. After a barrier, each running query made its own linearizable read, one after another. |
| Waiting queries share the next read, and `cut_offsets` asks all shards in parallel | Not enough, and possibly worse: seed 105 then failed before its first fault. |
| Profile | No idle CPU, and 34% to 58% of each profiled process in the JIT compiler. Each checked read sent 48 requests for `cut_offsets`. |
| One request for each worker and table: 6 in place of 48 | Seed 105 passes, on another host. Of 12 seeds, 109 still has too few successful reads (49%). |

The gain of each change alone was not measured, and the hosts' speeds differ by more than the effect. The cause that remains is
overload: 14 cold JVMs and the client's backlog of up to 256 requests of each type share 8 cores, and work is spent on
reads whose cut expires before they end. A bounded queue of statements in the gateway is the next thing to try.

## A silent metadata host delays the log's failover

A cut-off host with a log and a metadata node stalled writes for 1.3 s in some cases and about 7 s in others. The likely
cause, not confirmed from logs, is whether a sealing node's session or ZooKeeper's leader was on that host: a client leaves a silent
server after two thirds of `metadata.session-timeout` (5.3 s), and followers leave a silent leader after 4 s. Shorter timeouts
would make a pause of a few seconds cost a node its leases, so they were left as they are.
