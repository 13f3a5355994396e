# Arrow uploads and imports refused times, intervals and arrays

- **Found by:** an independent tester, which is a model.
- **How it showed:** An Arrow `time64`, `duration` or `list` failed with `42804`. So did `sonmar import` of the file that `COPY TO` wrote for a `time`, `interval`, plain `numeric` or array column. JSON refused `[1.0]` for an `integer[]`, and Polars' `-PT3600S` for an `interval`.
- **Cause:** The converters had no case for the types that tables had begun to store.
- **Fix:** Arrow converts times, durations, month-day-nanosecond intervals and three kinds of list, whose elements go through the converters of columns. The import converts Parquet times, and parses the strings that the export writes, with the
  check for loss that directory names have.
- **Cost:** None for the other types.
- **Test:** `RepeatedImportTest.loadsTheFileThatCopyToWrites`, `ImporterTest`, `ArrowRowReaderTest.readsTimesAndDurations` and `readsListsWithoutLoss`, `JsonLinesReaderTest.readsTheSpellingsOfPandasAndPolars`.
