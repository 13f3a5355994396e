# An import refused readable files

- **Found by:** an independent tester, which is a model.
- **How it showed:** DuckDB's format v2 integers gave an index error, and under `LC_ALL=C` a path with `ü` was not found.
- **Cause:** DuckDB writes 33-bit differences of 32-bit integers, which the 32-bit decoder lacks. The JVM decodes file names in the locale's character set.
- **Fix:** Such a chunk is decoded as 64-bit integers and narrowed, which is equal modulo 2^32. `bin/sonmar` starts the JVM in a UTF-8 locale, and a directory value that is not UTF-8 is refused. An annotation that does not fit its physical type is now refused by name, where it threw `ClassCastException`.
- **Cost:** None.
- **Test:** `ImportIntegrityTest.readsWideDifferences` and `LauncherTest`.
