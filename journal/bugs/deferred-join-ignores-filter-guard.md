# A panel with a join and `FILTER` failed at every refresh

- **Found by:** an independent tester, which is a model.
- **How it showed:** From its second execution on, it got `22012` for a rate that its `FILTER` excludes.
- **Cause:** The gateway evaluates a sum's coefficient for every join key of the view, also for keys whose rows the filter rejects, and outside the fallback to a scan.
- **Fix:** A data error in that step falls back to the ordinary plan, which raises it only if a row that counts has it.
- **Cost:** Such a panel scans at each refresh.
- **Test:** `StoredDefinitionTest.filterGuardsTheCoefficientOfARepeatedJoin`.
