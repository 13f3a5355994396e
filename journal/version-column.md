# Late and partial changes

## Problem

Version 2 followed by version 1 left version 1, and a JSON row with two fields set the others to NULL.

## Options

| Option | Result |
| --- | --- |
| Compare versions where changes supersede rows: in the tails and in tiering | Rejected. A new row is visible at once today, and its lookup in old files may be deferred. With versions, no refresh could show it before that lookup. Partial rows would need a merge in every reader. |
| Filter the parts at the commit | Rejected. A transaction would read its own stale rows, and a large load would be resolved whole again after each conflict. |
| Evaluate at a cut and commit on the condition of unchanged keys, as `ON CONFLICT` does | **Chosen.** The log keeps only whole, winning rows, so no reader changes. The writer pays for a read of its keys. |

## Deletes

A deleted key must keep its version. A marked row in the table itself would reach Iceberg readers, so the versions go to a hidden keyed table, in the same commit. That table needs no condition:
each commit that writes it also writes the key in the first table. Its rows are derived from the last change of each key after every replay. Deriving them from every delete would be wrong:
a large write keeps a stale delete staged and overrides it, and its version would replace the higher one of the concurrent delete.

A replay compares the deleted version as well as the row. Otherwise "no row, then no row" would hide a concurrent delete.

## An update of a key without a row

It writes nothing. Inserting the named columns would revive a deleted key as a fragment, and could violate `NOT NULL` after a Kafka record has passed validation. Neither choice makes
partial changes independent of their order; that needs a version for each column.

## Updates out of order

| Option | Result |
| --- | --- |
| Skip them | The first design. It [lost acknowledged values](bugs/unordered-partial-update-is-skipped.md). |
| A version for each column, and a hidden table of early updates | Not built. Every write would read that state, also on a table that never gets a partial update, and the early values would have to follow `ALTER TABLE` and erasure. |
| Sort each write, and refuse the updates whose values would be lost | **Chosen.** It needs no read and no stored state beyond those of an update. It cannot detect a whole row that arrives after a later partial update. |
| A version for each column, only for the keys that partial updates change | **Added** for [such rows](bugs/whole-row-after-partial-update-is-skipped.md). A newer whole row reads no more than before. |

## Open

The cost of these writes beside a plain upsert has not been measured. No test restores a backup of a table with a `version_column`.
