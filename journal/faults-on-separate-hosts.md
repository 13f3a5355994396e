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
reads whose cut expires before they end. [overload.md](overload.md) continues.

## A silent metadata host delays the log's failover

A cut-off host with a log and a metadata node stalled writes for 1.3 to 10.5 s. Three waits added up: a session leaves a silent
server after two thirds of `metadata.session-timeout` (5.3 s), followers leave a silent leader after 4 s, and an append waited 5 s for
its old leader if the gateway's watch was on the silent server.

| Option | Assessment |
| --- | --- |
| Shorter ZooKeeper timeouts | Not built. A short pause would cost a node its leases, and the followers' timeout also bounds an fsync. ZooKeeper's client sleeps for up to 1 s before each reconnection anyway. |
| Hedge epoch requests through every metadata node; followers leave a leader that misses 8 heartbeats; late log calls reread the record | Five partitions of one of three hosts: 1.4, 2.5, 1.7, 2.3 and 1.5 s; up to 1.9 s again when they healed |
| Also announce a new epoch to its replicas, which took 0.3 to 0.5 s to notice it, and hedge after 250 ms in place of 50, which an overloaded host exceeded all the time | Chosen. 1.7, 2.1, 1.5, 1.9 and 2.6 s; under 0.9 s when they healed |

Both stalls above 2 s included an election of ZooKeeper's leader, which took 0.5 and 1.1 s.
