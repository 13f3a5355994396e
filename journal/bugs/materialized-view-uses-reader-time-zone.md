# A materialized view had other rows in each time zone

- **Found by:** an independent tester, which is a model.
- **How it showed:** A view by `event_time::date`, created in New York, gave November's revenue as 210.00 there, 10.00 in UTC, and no row in Tokyo.
- **Cause:** It was expanded like a plain view, in which only literals have the creator's zone.
- **Fix:** `ViewZoneRewriter` makes the zone of each of its expressions explicit, also in stored views. Casts, `date_trunc`, `extract` and `to_char` become their `AT TIME ZONE` forms, which summaries and pruning understand.
  All others, such as a cast to text, become a call that carries its zone. `CET`, `EET`, `MET` and `WET` are also abbreviations without daylight saving time, so the rewritten form spells them with a leading colon.
- **Cost:** A new materialized view with `current_user` or `current_setting` is refused with `0A000`. So is [a read of a stored one](stored-definition-reads-session-values.md).
- **Test:** `MaterializedViewTest.viewHasTheRowsOfItsCreatorsTimeZone`.
