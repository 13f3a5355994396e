# An import shifted times that Spark had written

- **Found by:** a model's comparison with Spark, and a tester's lead; the tester is a model.
- **How it showed:** In the legacy calendar, times before 1900 were 8 seconds off in Asia/Manila, and minutes off in some other zones. A `timestamptz` directory value was read as UTC, although Spark writes it in its session's zone.
- **Cause:** The conversion used the JDK's time zone rules, and Spark uses a table that was generated from older ones. A directory value has no offset.
- **Fix:** `spark-time-zones.txt` has the offsets of Spark's table, and a time whose offset it lacks is refused. So is a directory's time without an offset, unless the footer names the zone UTC.
  The first fix refused it only if the footer names another zone, but a tester showed that Spark's default mode names none.
- **Check:** The offsets reproduce the tables of Spark 3.3.0, 3.4.0 and 4.0.0 in all of over 120,000 times each, random ones and those beside each transition. For 3.3.0, 86 of 600 zones are refused.
- **Cost:** Those refusals, also of the hourly `timestamptz` partitions of a Spark session in UTC, until their names have `+00`, and that of a short ID such as `PST` before 1900.
- **Test:** `ImporterTest.convertsFromLegacyCalendar`, `ImportIntegrityTest.refusesADirectoryTimeThatSparkWroteInAnotherZone` and `refusesADirectoryTimeThatSparkWroteInAnUnknownZone`.
