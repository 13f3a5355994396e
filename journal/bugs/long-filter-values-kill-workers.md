# Long values in filters ended the workers

- **Found by:** a developer, which is a model, in a load test of [bound parameters](bound-parameters-kill-gateway.md).
- **How it showed:** After about 100 runs of `SELECT count(*) FROM t WHERE v = $1` with different values of 5 MB, both workers had exited with `OutOfMemoryError`.
- **Cause:** `FilterStatistics` kept 256 recent values for each column, outside any budget, only to count them.
- **Fix:** It keeps their hashes.
- **Cost:** A collision undercounts the values, which affects only the choice of a cube.
- **Test:** `LongFilterValueTest`.
