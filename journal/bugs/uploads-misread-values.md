# Uploads misread a quoted empty row, a GMT+01:00 offset, and a surrogate in an array

- **Found by:** an independent tester, which is a model.
- **How it showed:** The CSV row `"",""` became a row of NULLs. `10:00:00 GMT+01:00` was stored as 11:00 UTC. A JSON array element with an unpaired surrogate was stored as `?`.
- **Cause:** A blank row had to be unquoted. PostgreSQL reads an offset after a name as POSIX does, with the opposite sign of Java's. The array's literal was encoded without the check of a single string.
- **Fix:** A row of empty fields is blank if one that is no string is quoted. CSV, JSON and Kafka input refuse a nonzero offset after an abbreviation, also in an array; SQL and `COPY` keep PostgreSQL's rule. Arrays and strings share the encoding.
- **Cost:** One more pass over the text of each `timestamptz` and JSON array; it was not measured.
- **Test:** `CsvReaderTest.skipsAnEmptyRowOfAWriterThatQuotesEveryField`; `JsonLinesReaderTest.refusesAValueThatWouldBeMisread`.
