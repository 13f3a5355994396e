# The uncached scan

## Problem

`bin/sonmar bench scan` put the archive at 0.34 to 2.45 times DuckDB's rate. A scan decoded every column of every row into new
arrays and filtered afterwards. In the tail, 1% of late events made every chunk's minimum time useless, so reading one second
cost as much as reading everything.

All figures are CPU time on a 32-vCPU AMD EPYC (AVX-512, Temurin 25, ZGC) at a load average of 60 to 240. The same binary varied by up
to 2x between runs of a whole query, so only the single-thread figures separate one change from another.

## Each change by itself

A throwaway driver read 8.2M tail rows of three integer columns, 1% of them up to an hour late. Each range covers three
alternating JVM runs, with the best pass of each.

| Change | Before | After |
| --- | --- | --- |
| Late rows listed per chunk, and only those decoded: one second of 131 | 44 to 46 ms | 0.29 to 0.30 ms |
| Unpacking with the Vector API, into new arrays | 5.7 to 7.8 ns a row | 3.2 to 3.9 |
| Recycled arrays, with scalar unpacking | 5.7 to 7.8 | 3.7 to 3.8 |
| Both | 5.7 to 7.8 | 1.18 |
| `date_trunc('day')` in New York, once for each minute of data | 6.8 to 7.1 | 1.1 to 1.2 |

The old decoder took 5.3 to 6.0 ns, so the scalar fallback is no faster than it. Allocation, not arithmetic, was half of the cost:
a new 64 KiB array is not in the cache. Only an aggregation gets recycled arrays, because it keeps no vector. A thread-local arena for
all kernels was rejected unbuilt: one cached constant vector from it would give a wrong answer.

## Whole queries

Archive, M rows per CPU second, 36M events, 8 cores. The changes were measured together; the last column is the one aimed at that query.

| Query | Before | After | Change |
| --- | --- | --- | --- |
| One store | 90 | 564 | Filter columns first, then only the selected rows |
| Refunds per channel | 103 | 240 | The same, with a SIMD test of dictionary codes |
| Amount times quantity | 16 | 171 | Wide decimals stay unscaled longs while their magnitudes allow |
| Grafana bucket | 15 | 136 | One evaluation a minute; decimal keys looked up once a batch |
| District join | 46 | 82 | A bitmap with ranks in place of a hash table |
| Top customers | 5 | 8 | The hash exchange |

## Decisions

**The time summary** is a range around the quartiles of 64 samples, plus a list of the rows outside it. Sorting a chunk by time would
break the row order on which positions and supersession marks rely.

**The archive cache holds the tail's format.** Parquet's delta pages have no random access, skewed dictionary pages are compressed, and
our files have one page a chunk. Converting once gives one decoder for both tiers and a minimum and maximum for each 8,192 rows. The
cost is an extra encoding on a miss, which is larger than guessed: with the cache disabled, the four simplest queries run at 0.34 to 0.42
times DuckDB's rate (9M rows, one sample), where the old reader reached 0.56 to 1.31 (36M rows). Converting a column only on its second
read is untried. The disk tier is a ring in one file: mapped slabs live as long
as any entry in them, so their total would have no bound.

**Hedging** moves its delay up after a slow read and down after a fast one, in the ratio that hedges 5% of reads. Its gain was not measured.

## What did not help

- Returning each thread its previous hash table, presizing tables, and shrinking them to the level 2 cache after the first flush: top
  customers went from 5.5 to 5.1 CPU seconds and top products from 1.5 to 2.0, while the load average rose from 104 to 144. That is
  no evidence either way. They stay because rehashing fell from 22% to 8% of the profile.
- Remembering the last matching range of a range join in local variables: 740 to 717 ms, within the noise.

With millions of groups, the profile is cache misses in the key index and in each aggregate's own array, and 16% garbage collection.
One row-wise entry for a key and its states is untried.

## Earlier figures, on a busy machine

A cell is the median of three samples in one run, with the worst in parentheses.

`bin/sonmar bench scan --scale 0.04 --workers 1 --heap 6GiB --jvm-option worker=-Xmx3g`, on 8 cores: millions of rows per CPU second, over 36M
events. Beside the tail, DuckDB reads its own table. Other work kept the 32-vCPU AMD EPYC at a load average near 140, so rates are low for
both engines.

| Query | Tail | DuckDB | Ratio | Archive | DuckDB | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Filtered total | 337 (255) | 235 (224) | 1.44 | 150 (123) | 132 (125) | 1.14 |
| Refunds per channel | 347 (331) | 34 (34) | 10.19 | 195 (187) | 71 (62) | 2.73 |
| Sum per store | 148 (135) | 146 (138) | 1.01 | 128 (114) | 67 (64) | 1.89 |
| One store | 642 (585) | 252 (249) | 2.55 | 472 (446) | 105 (104) | 4.47 |
| Store and device | 59 (53) | 16 (16) | 3.66 | 61 (56) | 15 (13) | 4.12 |
| Top products | 21 (19) | 17 (14) | 1.23 | 21 (19) | 10 (10) | 1.98 |
| Top customers | 5 (5) | 10 (10) | 0.49 | 6 (5) | 8 (8) | 0.74 |
| District join | 69 (63) | 24 (23) | 2.89 | 66 (64) | 17 (16) | 3.96 |
| Amount times quantity | 182 (161) | 24 (22) | 7.55 | 148 (136) | 43 (40) | 3.45 |
| Grafana bucket | 54 (39) | 21 (17) | 2.56 | 74 (55) | 17 (15) | 4.37 |
| Holiday time range | 50 (45) | 14 (14) | 3.60 | 67 (66) | 19 (17) | 3.59 |
| Holiday local date | 41 (35) | 2 (2) | 21.83 | 71 (62) | 3 (3) | 27.36 |
| Eight columns | 82 (77) | 14 (14) | 5.73 | 85 (82) | 21 (20) | 4.10 |
| **Geometric mean** | | | **3.07** | | | **3.21** |

An earlier TPC-H run at scale factor 10, on an idle 8-core host, took 0.86 times DuckDB's wall time and 0.56 times its CPU time.
