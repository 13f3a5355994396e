# Small tails took gigabytes, and no account counted them

- **Found by:** an independent tester, which is a model, with 2,000 small keyed tables.
- **How it showed:** Each worker held 2.4 GB off heap and 700 MB of heap for a few rows in each table.
- **Cause:** Each keyed tail began with marks for 8,192 rows and a hash table of 64 partitions. Nothing counted a tail's objects, or those of its chunks, which grow with its length.
- **Fix:** Marks are allocated at the first mark, for 256 rows at first, and an index has one partition up to 4,096 keys. The account `tails` counts each tail and chunk. Once the chunks near its limit, the largest tails stop growing, with `53000`. The first version also refused growth for the number of tails; a second tester then stopped every table by reading 700 empty ones.
- **Cost:** With 300 tables of 440 changes in 16 shards, a worker has 15 MB off heap instead of 643, and 67 MB of heap instead of 123. The number of tails is counted, so other requests give way, but it has no limit.
- **Test:** `TailHeapBudgetTest.smallKeyedTailTakesAFewKilobytes` and `onlyTheChunksOfTailsStopTheirGrowth`.
