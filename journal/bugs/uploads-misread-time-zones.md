# Uploads misread zone abbreviations, and discarded offsets

- **Found by:** an independent tester, which is a model.
- **How it showed:** `Mon Mar 04 10:00:00 IST 2024` from India was stored as Israel's time, and `CST` from China as Chicago's. In a `timestamp` column, `10:00:00+02:00` equaled `10:00:00Z`.
- **Cause:** JSON, CSV and Kafka used PostgreSQL's input rules, and refused only a day-first date and a prefixed offset.
- **Fix:** `AmbiguityCheck` also refuses `AST`, `BST`, `CDT`, `CST`, `IST` and `PST`, which `Date.toString` writes for zones in different parts of the world. A `timestamp` or `time` column refuses an offset that is
  neither 0 nor that of the request's time zone. Arrays have the same rules. A `date` is the day as written. SQL and `COPY` keep PostgreSQL's rules.
- **Rejected:** Converting the value to UTC. A sender that relied on the local time would get other values without a message.
- **Cost:** Senders of such values must change them. A value with a word, or with an offset for a column without a zone, is parsed two or three times; others are only scanned.
- **Test:** `JsonLinesReaderTest.refusesAValueThatWouldBeMisread`, `readsAZoneWithOneMeaning` and `readsATimestampInUtcOrInTheZoneOfItsRequest`.
