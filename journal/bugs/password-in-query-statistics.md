# `sonmar.query_statistics` showed passwords

- **Found by:** an independent tester, which is a model.
- **How it showed:** A message with `CREATE USER ... PASSWORD` and a query left its whole text in the table.
- **Cause:** Each output had its own redaction, or none. `pg_stat_activity` also showed the password of a misspelled statement, which only the log redacted.
- **Fix:** `StatementRedactor` is the one rule for the log, `pg_stat_activity`, `sonmar.queries` and `sonmar.query_statistics`.
- **Cost:** A harmless text with the word `password` is cut off there too.
- **Test:** `AccountIsolationTest.noOutputShowsAPassword`.
