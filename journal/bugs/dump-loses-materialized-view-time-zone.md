# A restored materialized view had the days of another time zone

- **Found by:** reading the code while fixing [the time zone of materialized views](materialized-view-uses-reader-time-zone.md).
- **How it showed:** PostgreSQL computed a dumped view by `t::date` in the zone of the session that restored or refreshed it.
- **Cause:** The zone is a field of the stored view, and `pg_dump` reads only its text.
- **Fix:** With an empty `search_path`, as `pg_dump` sets it, the definition is a subquery under a one-time condition that calls `set_config('TimeZone', ..., true)`. PostgreSQL restores the setting after each refresh.
- **Rejected:** Rewriting the text with `AT TIME ZONE`. A cast to text, `to_char(t, 'OF')` and a window frame of days have no such form.
- **Cost:** Sonmar refuses the dumped text; it restores only `--data-only` dumps. Other sessions see the plain definition.
- **Test:** `ClientCompatibilityTest.postgresRestoresTheOutputOfPgDump`.
