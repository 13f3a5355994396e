# The console's time axis omitted the year

- **Found by:** an independent tester, which is a model.
- **How it showed:** A chart of two hours on each of six Christmas days had six labels `12-25 10:00`.
- **Cause:** The labels had lost their year to make room for the time, whenever a day had two points.
- **Fix:** An axis of over 30 days has dates.
- **Cost:** None.
- **Test:** `ConsoleTest.chartHasAGapForNullAndDistinctLabels`.
