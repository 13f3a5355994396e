# Every query of `sonmar.tiering` failed while the workers could not hold one table's tail

- **Found by:** a run at full size, and then an independent tester, which is a model.
- **How it showed:** With a paused tail beyond a worker's memory and disk, `SELECT table_name, paused, lag_seconds FROM sonmar.tiering` failed after 30 s with `58000`.
- **Cause:** The table counted every tail, whichever columns a query read, and one failure failed all rows. A worker counted a tail, or estimated its rows, by building all of it.
- **Fix:** `TailCounter` uses as much of a tail as the worker has, and counts the rest as it reads it from the log. It remembers how far it got, so a repeated count reads only new entries.
  `sonmar.cut_offsets`, `EXPLAIN` and the planner's estimates use it too. `tail_rows` is computed only if the query reads it, and is NULL for a table whose count fails.
- **Cost:** An estimate of a tail that the worker has not read yet reads it from the log once more. A query of `tail_rows` waits for the counts of all tables.
- **Test:** `LongTailTest.countsARangeBeyondTheTailWithoutMemoryOrDisk`, `SpillFaultTest.backlogBeyondTheMemoryAndTheSpillFilesIsTiered`.
