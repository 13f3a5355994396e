package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Lower bounds on the buckets' offsets, each of which holds for the reads that start after some time. */
final class OffsetFloor {
    private final List<NavigableMap<Long, Long>> offsetsByTime = Stream.<NavigableMap<Long, Long>>generate(TreeMap::new)
            .limit(Table.BUCKET_COUNT)
            .toList();

    /** Returns the end offsets that acknowledged writes imply, as far as their rows have been observed. */
    static OffsetFloor fromAcknowledgedWrites(History history, Table table) {
        Map<Long, Write> writes = history.indexWrites();
        OffsetFloor floor = new OffsetFloor();
        for (StoredRow stored : history.listObservedRows(table)) {
            Write write = writes.get(stored.row().writeId());
            if (write != null && write.isAcknowledged()) {
                floor.addBound(stored.bucket(), write.interval().endMicros(), stored.offset() + 1);
            }
        }
        return floor;
    }

    void addBound(int bucket, long timeMicros, long offset) {
        if (getBound(bucket, timeMicros + 1) >= offset) {
            return;
        }
        NavigableMap<Long, Long> bounds = offsetsByTime.get(bucket);
        bounds.put(timeMicros, offset);
        Iterator<Long> laterBounds = bounds.tailMap(timeMicros, false).values().iterator();
        while (laterBounds.hasNext() && laterBounds.next() <= offset) {
            laterBounds.remove();
        }
    }

    /** Returns the highest bound from before {@code timeMicros}. */
    long getBound(int bucket, long timeMicros) {
        Map.Entry<Long, Long> entry = offsetsByTime.get(bucket).lowerEntry(timeMicros);
        return entry == null ? 0 : entry.getValue();
    }
}
