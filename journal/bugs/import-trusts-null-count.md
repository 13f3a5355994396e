# An import shifted the values of a column with a false `null_count`

- **Found by:** an independent tester, which is a model.
- **How it showed:** A categorical column of pyarrow 5 imported with status 0 and 618 of 1,000 rows wrong.
- **Cause:** The decoder skipped the definition levels if the chunk's statistics stated no nulls, which that writer does wrongly.
- **Fix:** The importer always decodes them. It uses no other statistic of a foreign file. The `NOT NULL` and duplicate-key checks read through the same decoder.
- **Cost:** The levels of a nullable column without nulls are decoded, which is one run for each page. Not measured.
- **Test:** `ImportIntegrityTest.readsTheNullsThatAStatisticDenies` and `aFalseNullCountHidesNoNullFromAConstraint`.
