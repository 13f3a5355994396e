# `sonmar.tiering` timed out or was refused while the workers were overloaded

- **Found by:** the first [run at full size](../recovery-at-full-size.md).
- **How it showed:** A query with `tail_rows` had no answer after 20 s, or failed with `53000`. Without that column it took 0.2 s.
- **Cause:** A count waits for as long as its worker answers heartbeats. And the gateway took the query for a panel, since it had been fast, and refused it when it was late.
- **Fix:** `tail_rows` is NULL for the tables that are not counted within 10 s. A query that scans no table is never refused for an overload.
- **Cost:** A count that needs over 10 s takes several queries; the workers keep its progress.
- **Test:** `TailCountTimeoutTest`, `LoadShedderTest.queryOfSystemTablesIsNeverRefused`.
