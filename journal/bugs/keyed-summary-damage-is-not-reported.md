# A corrupt cell file of a keyed table's summary was never replaced

- **Found by:** the developer of [keyed summaries](../keyed-summaries.md), which is a model, from the code.
- **How it showed:** On separate processes, after the cell files were overwritten, 40 of 40 new panels scanned the table. Their answers were right.
- **Cause:** Only a gateway reported a damaged summary, and only workers read the cells of a keyed table.
- **Fix:** A worker reports it too, through the same `MaintenanceHints`. In the same run the second query, after 3 s, used the rebuilt summary.
- **Cost:** None without damage.
- **Test:** `MaterializedViewTest.lostCellFilesCostOnlyTime`, now also on a keyed table.
