# Large joins and aggregations

## Problem

Every large intermediate result went through one gateway, which sorted each build side on one thread and computed with BigDecimal. At
TPC-H scale factor 3 the geometric mean was 2.73 times DuckDB's wall time and 1.81 times its CPU time; query 18 took 28 CPU seconds
against 1.9. The machine was as overloaded as in [scan-path.md](scan-path.md), and these are single samples.

## The exchange

| Option | Finding |
| --- | --- |
| Streaming between stages | Not built: a dead worker would restart the whole query, and all stages would hold memory at once. |
| Materialized partitions, chosen by estimates | Not built: there are no distinct counts, and a wrong guess costs each dashboard a second round trip. |
| Materialized partitions, chosen by the actual size | Chosen. A worker returns a small output as before, and keeps a large one as encoded blocks. |

Each worker's output is a function of its splits at the cut, so a lost one is recomputed alone, recursively if its inputs are lost too.
If only some workers exceed the limit, the others run again rather than have the gateway forward their rows. That can double a stage's
time near the limit, but leaves one path for data. A consumer is blamed for a failure only if all its inputs still exist; otherwise one
dead producer would mark every worker as suspect.

## Changes, by the query that showed the need

CPU milliseconds at scale factor 3. The changes were measured together, so a row's gain can include the others'.

| Query | Before | After | DuckDB | Change |
| --- | --- | --- | --- | --- |
| 1 | 3,420 | 740 | 1,150 | Unscaled wide decimals |
| 3 | 1,450 | 580 | 860 | Key filters in the scan; no sort of a build side whose order nothing reads |
| 9 | 6,040 | 1,630 | 2,290 | The exchange |
| 10 | 4,190 | 1,300 | 1,110 | The exchange |
| 12 | 1,160 | 385 | 550 | Sampling filters on four row groups: a fixed selectivity had built 4.5M orders and not 93,000 line items |
| 13 | 4,200 | 2,760 | 2,600 | `LIKE` searches eight offsets at once; it had been half of the profile |
| 17 | 890 | 350 | 475 | An exact bitmap for sparse keys; the Bloom filter had been 66% of the profile |
| 18 | 28,050 | 7,690 | 2,030 | The exchange |

Packing a batch's count and sum into one word, striped to avoid store forwarding, showed no gain on query 1 (729 ms before, 740 after),
although those loops were 45% of its profile. The load average had nearly doubled in between, so it needs a quiet machine to decide.

## On an idle machine

Three runs of scale factor 10 on 8 vCPUs, each on newer code, had geometric means of 0.89, 0.85 and 0.86 times DuckDB's wall time. The
expected loss against the busy machine's 0.95 did not occur.

| Query | Change | Before | After |
| --- | --- | --- | --- |
| 10 | Later group keys are compared instead of hashed while the first key determines them, and threads' tables with disjoint groups are not merged. Measured together. | 1,095 ms | 742 ms |
| 11 | The gateway partitions its merge from 65,536 groups instead of 262,144. Not kept. | 185 ms | 155 ms |
| 11 | States stay on the workers from 4 MiB instead of 16 | 185 ms | 119 ms |

The first version of that comparison gave wrong groups for floating-point and unconstrained `numeric` keys: their column kept the least
value of a row that then proved to be in another group. TPC-DS query 75 showed it in one run; generated queries have too few rows.

Query 2 took 271, 228 and 453 ms. The third run was the first with the workers on G1 and with the 4 MiB limit; the cause was not isolated.

## What remains slow

- An outer join that builds its preserved side reads the other side twice (query 13).
- The join order fetches a table of up to 200,000 rows before it knows that they are too wide to keep (query 2).
- A broadcast index is built on one thread, and independent build sides are evaluated one after another.
