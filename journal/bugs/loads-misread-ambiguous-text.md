# Imports, arrays and intervals misread ambiguous text

- **Found by:** an independent tester, which is a model.
- **How it showed:** `sonmar import` stored `GMT+01:00` in an array with the opposite sign, guessed `IST` in a directory name, and dropped the offset of a `time`, as did an Arrow list. Every upload read Go's `-1h30m0s` as -30 minutes.
- **Cause:** [The check of zones](uploads-misread-time-zones.md) belonged to the readers of JSON and CSV, and knew no intervals. That of the order of day and month skipped arrays.
- **Fix:** One check serves every loader of text but SQL and `COPY`, and applies to each element of an array. It refuses an interval whose only sign leads several fields that are not 0, except Python's `-1 day, 23:00:00`.
- **Cost:** A regular expression for each interval. DuckDB's text `-1 day 02:00:00` is refused, although PostgreSQL's reading of it is right.
- **Test:** `AmbiguityCheckTest`, `JsonLinesReaderTest.refusesAValueThatWouldBeMisread`, `ArrowRowReaderTest.refusesAnAmbiguousElementOfAList` and `ImportIntegrityTest.refusesATimeWhoseZoneWouldBeMisread`.
