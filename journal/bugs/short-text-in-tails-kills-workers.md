# Short text values in wide tails ended every worker

- **Found by:** an independent tester, which is a model.
- **How it showed:** One `INSERT` of 20,000 rows into 600 text columns, and one `count`, ended both workers of 512 MiB. So did 130 rows in each of 300 tables of 200 columns.
- **Cause:** An open chunk counted its values, at about 6 bytes each. Each text column also had a dictionary's lookup table, with 56 to 112 bytes for each distinct value.
- **Fix:** An open chunk counts those tables, and together they stay within 4 MiB: a table with over 73 string columns gets smaller dictionaries. Sealing its chunks earlier instead would have made ten times as many.
- **Cost:** Such a table stores more columns of its tail plain.
- **Test:** `TailHeapBudgetTest.dictionariesOfAnOpenChunkAreCountedAndBounded`.
