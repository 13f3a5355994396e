# An upgraded Debezium source ran unchecked, and reported less than before

- **Found by:** a review of release 0.4.0 by a model.
- **How it showed:** A source of 0.3.0 has no addresses for the check, so it ran unchecked although nobody had chosen that. It stored NULL for a generated column, and lost a row of a `DEFERRABLE` key, with no `error`; 0.3.0 had reported both.
- **Cause:** [The check](../debezium-fail-closed.md) replaced the rules that read the events, also for the sources that it does not cover.
- **Fix:** A source without addresses waits with an `error` until its owner gives them or sets `checked = false`. `ColumnHistory` rejects an event that lacks a column of earlier ones, and starts with the
  columns that 0.3.0 had reported. `DuplicateKeyCheck` is back for unchecked sources, and now stops the source instead of skipping the delete. A source with `rejected_events = 'skip'` looks up keys until it has skipped an event.
- **Cost:** An upgraded source loads nothing until it is altered, so the topic's retention must last that long.
- **Test:** `DebeziumCheckTest.aStoredSourceWaitsUntilItIsCheckedOrDeclaredUnchecked` and `aStoredSourceStillReportsAColumnThatOnlyItsSnapshotHad`; `DebeziumFidelityTest`.

## What remains

With `checked = false`, a right and a wrong history can have identical events, so no rule can tell them apart. `DebeziumFidelityTest` has an expected failure for each:

- a row that was removed without an event, as by a dropped partition;
- a column that no event has, such as a generated one of a table whose snapshot was empty, or one of a type that Debezium omits;
- two equal rows with one key whose earlier event is out of reach, and two rows with one key in a topic with several partitions.

A checked source with `ambiguous_snapshot = 'keep'`, or with a second source on its table, has rows that the source table never had. An absent key proves nothing there, so it looks up none.
