package com.sonmar.incremental.plan;

import com.google.common.collect.Maps;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Estimates the number of distinct values that the filters of a table's recent fragments select in each column. Thread-safe. */
public final class FilterStatistics {
    /** Linear counting in this many bits is accurate up to about 100,000 values. */
    private static final int BIT_COUNT = 1 << 14;

    /** Two values of a column, such as sales and refunds, are usually different panels and not one panel's scopes. */
    private static final int MIN_VARYING_VALUE_COUNT = 3;

    /** A bitmap is replaced and never changed, so that a request whose value is known takes no lock. */
    private volatile Map<Integer, BitSet> currentByFieldId = new ConcurrentHashMap<>();

    private Map<Integer, BitSet> previousByFieldId = Map.of();

    public void recordFilters(Fragment fragment) {
        fragment.bounds().ranges().forEach((column, ranges) -> {
            if (column >= 0
                    && !column.equals(fragment.table().timeColumn())
                    && !ranges.isEmpty()
                    && ranges.getFirst().low().equals(ranges.getFirst().high())) {
                long hash = VectorHashes.hashLong(
                        (long) Objects.hashCode(ranges.getFirst().low().object()) << Integer.SIZE
                                ^ Objects.hashCode(ranges.getLast().high().object()));
                int fieldId = fragment.table().columns().get(column).id();
                int bit = Math.floorMod(hash, BIT_COUNT);
                if (!(currentByFieldId.get(fieldId) instanceof BitSet bitmap && bitmap.get(bit))) {
                    BitSet added = new BitSet();
                    added.set(bit);
                    addBits(fieldId, added);
                }
            }
        });
    }

    /** Returns the number of distinct equalities and lists on each column of {@code table} that has any, by column index. */
    public synchronized NavigableMap<Integer, Integer> countValues(TableDefinition table) {
        NavigableMap<Integer, Integer> counts = new TreeMap<>();
        for (int column = 0; column < table.columns().size(); column++) {
            for (Map<Integer, BitSet> period : List.of(previousByFieldId, currentByFieldId)) {
                if (period.get(table.columns().get(column).id()) instanceof BitSet bitmap) {
                    double clearFraction = (double) Math.max(1, BIT_COUNT - bitmap.cardinality()) / BIT_COUNT;
                    counts.merge(column, (int) Math.round(-BIT_COUNT * Math.log(clearFraction)), Math::max);
                }
            }
        }
        return counts;
    }

    /** Returns the columns whose equalities differ between panels, in descending order of their number. */
    public List<Integer> listVaryingColumns(TableDefinition table) {
        return countValues(table).entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_VARYING_VALUE_COUNT)
                .sorted(Map.Entry.<Integer, Integer>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Forgets the filters that have not been recorded since the previous call. */
    public synchronized void startPeriod() {
        previousByFieldId = currentByFieldId;
        currentByFieldId = new ConcurrentHashMap<>();
    }

    /** Returns the input of another worker's {@link #addBitmaps}, by field ID. */
    public synchronized Map<Integer, long[]> exportBitmaps() {
        FilterStatistics united = new FilterStatistics();
        List.of(previousByFieldId, currentByFieldId).forEach(period -> period.forEach(united::addBits));
        return Map.copyOf(Maps.transformValues(united.currentByFieldId, BitSet::toLongArray));
    }

    public synchronized void addBitmaps(Map<Integer, long[]> bitmapsByFieldId) {
        bitmapsByFieldId.forEach((fieldId, words) -> addBits(fieldId, BitSet.valueOf(words)));
    }

    private void addBits(int fieldId, BitSet bits) {
        currentByFieldId.merge(fieldId, bits, (previous, _) -> {
            BitSet united = new BitSet(BIT_COUNT);
            united.or(previous);
            united.or(bits);
            return united;
        });
    }
}
