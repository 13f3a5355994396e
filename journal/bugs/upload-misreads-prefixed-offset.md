# Uploads misread GMT+01:00 unless it directly followed a time

- **Found by:** an independent tester, which is a model.
- **How it showed:** `Mar 4 10:00:00 2024 GMT+01:00` and `2024-03-04 GMT+01:00` were stored two hours late.
- **Cause:** The refusal recognized the zone by the time before it, although the parser takes fields in any order.
- **Fix:** Any word with a nonzero offset is refused, except a month or weekday before a hyphen, and a name in `Etc/`.
- **Cost:** Not measured. The pattern runs only for a value with a sign after a letter.
- **Test:** `JsonLinesReaderTest.refusesAValueThatWouldBeMisread`.
