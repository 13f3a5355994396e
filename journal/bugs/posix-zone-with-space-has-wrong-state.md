# A POSIX time zone with a space had the wrong SQLSTATE

- **Found by:** `SqlFuzzTest`, after new queries changed its mutations.
- **How it showed:** The zone `FM99 FMDD` gave `22023`. PostgreSQL accepts it, as a zone with daylight saving time.
- **Cause:** The name of the daylight saving time could not start with a space.
- **Fix:** It is refused with `0A000`, like other such zones.
- **Cost:** None.
- **Test:** `SqlFuzzTest.mutatedQueriesMatchPostgres`, which failed without the fix.
