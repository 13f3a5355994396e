# The catalog and pins in ZooKeeper

## Problem

Every tiering commit creates a catalog version, and each version must stay readable for `cut.retention` after its last
pin. With 100 tables, a commit every 30 s and a retention of one hour, that is 12,000 versions.

## Storing versions

| Option | Cost (estimated, at 1 KB per table) | Outcome |
| --- | --- | --- |
| The whole catalog in each version | 100 KB a commit and 1.2 GB in ZooKeeper's heap; fails at about 1,000 tables on the 1 MB packet limit | Rejected |
| Changes plus a checkpoint at the horizon | 1 KB a commit, but the checkpoint has the same packet limit | Rejected |
| Changes only, each holding one table's whole entry | 1 KB a commit, 12 MB in all | Chosen |

A version is the last change of each table at or before it. A change that a later one at or behind the horizon replaces
is exactly what expiry needs to find files, so it stays stored until those files are deleted. There is no second list
that a crash could leave out of step.

## Lost replies

Curator's retry sends a write again after a lost reply and reports `BadVersion` for a write that succeeded, so it is
off. Rereading once is not enough either, because a version that is missing now could still arrive. The commit is sent
again for the same version until that version exists, and its commit ID tells whose it is.

Linearizable reads start with a write to `/sonmar/sync`. ZooKeeper's `sync` involves only the leader, which may have
been deposed. The cost is one quorum fsync, and no query or append does such a read while its catalog is current.

## Pins

- **A pin cannot be only an ephemeral node.** It would vanish with its process, and the tokens that the process issued
  would lose their retention. So a pin is persistent, beside an ephemeral lease. Expiry turns a pin without a lease
  into an ended pin.
- **Ended pins are keyed by version**, so 24 gateways that leave one version write one node. Retention compares two
  modification times from the ZooKeeper leader, so other nodes' clocks do not matter. A jump of the leader's clock can
  expire an unpinned cut early, which gives SQLSTATE 72000 and never other rows.
- **The advance has two steps.** If every pin wrote the horizon node, a busy cluster could fail expiry's
  compare-and-set forever. Expiry first publishes a candidate; only a pin below the candidate writes the node, and it
  lowers the candidate, so conflicts end.
- **Wrong guess.** The first starvation test pinned the horizon's own version in a loop from two clients and never
  finished. That is the specified behavior: each pin restarts the version's retention. What bounds it in the product is
  that `LogCutResolver` refuses a token older than `cut.retention` before pinning it.

## A gateway that outlives its lease

A gateway without a session kept issuing cuts on its last version. Expiry ended its pin, and those cuts then expired before
`cut.retention`. The first response, to allow that in the simulation's checker and the documents, was wrong: it broke P4.

| Option | Assessment |
| --- | --- |
| Issue no cut without a session | Not built. Every query would stop 8 s into an outage of the metadata nodes, when nothing can expire at all. |
| Keep an abandoned pin for a grace period, and serve for that long | Not built. It needs renewals, limits that outage too, and delays the expiry after each real death. |
| Write a barrier before ending an abandoned pin | Chosen. Each cut round already checks barriers, so the log tells the gateway what ZooKeeper cannot. It costs one barrier for each death and no clock. |

A version that a process learns of in a later session may be past that barrier, so pinning it first restores the stored pin.
The same review found that a delayed write could replace a later end of a pin with an earlier one; it is now a compare-and-set.

A statement at an old cut ran no cut round, so on such a gateway it missed a `REVOKE`. It now runs one, except for the built-in user.

## Leases

A `check` in a multi sees only a node's data version, which is 0 again for the next holder's node of the same name.
So a lease has a second ephemeral node, named by a random ID, and commits check that one. This also lets a restarted node
take over its own tasks at once, without waiting 8 s for its old session.

## The restart guard

`EnsembleRecoveryTest` brings back a server with an empty or old disk beside a lagging one; the two are a majority, and
the guard keeps them from forming a quorum. The price is that a restarted metadata node needs both others reachable.

The first version counted every running peer as one of the "exactly two". Review found a deadlock: an empty peer that
starts and loses its leader before copying the database never votes, and the third server would wait for that pair
forever. Such a peer now reports `NON_VOTING` and is not counted.
