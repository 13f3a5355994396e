# Conflicts between the writers of one archive

## Problem

A table's pointer has three writers: its tiering task, an import and an erasure. Each commits with a compare-and-set, and the loser started over. So work that took longer than the gap between
the other's commits never finished: [an erasure beside rounds](bugs/delete-never-commits-beside-ingest.md), and [a purge beside erasures](bugs/steady-deletes-block-purge.md).

## Options

| Option | Result |
| --- | --- |
| One lock for the whole of each writer's work | Not built. A `DELETE` would wait for a compaction pass, and tiering for a gateway's search of all files. |
| The tiering task commits erasures | Not built. The pointer commits with the transaction's log record, which only its gateway can send. |
| Keep the valid work, and retry | Necessary, but not enough: each attempt still writes the manifests of all touched groups, which can outlast the gap. |
| That, and the loser delays the others for its next attempt | **Chosen.** |

## The rebase

| Work | What a later snapshot costs it |
| --- | --- |
| Erasure | A search and a deletion vector for each new file, and the manifests |
| Compaction, purge, retention | The identities of newly erased rows, which become deletion vectors of the copies. A job whose input is gone is dropped, and the others commit. |
| Summaries | The days of the imports and erasures in between, which the index marks as changed. A backfill step drops the days whose files they have changed. |

A purge stays complete although its outputs have deletion vectors: it reads a snapshot that has all erasures that it records, so the carried rows belong to later ones.
The first step of a table's first summary was the trap. An index without a summary records no changed days, so the rebase takes them from the content version.

## The priority

`CommitPriority` is a lease that a writer takes only after it has lost. The others test it right before their compare-and-set. They then lose in turn and take it, so the writers alternate.
The compare-and-set still decides, so each wait ends after 20 s, and a failure of the lease is ignored.

## Measurements

One run each, on a host whose load average was above 200.

| Case | Before, in the tester's runs | After |
| --- | --- | --- |
| `DELETE` in 500 files, a round every 2 s, a store latency of 100 ms | `40001` after more than 60 s | 24 s |
| First purge beside one `DELETE` after another, with a delay of 5 s | None in 90 s | 16 s |
