package com.sonmar.benchmark.model;

import com.sonmar.benchmark.data.OrderStream;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.common.concurrent.TaskGroup;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The newest version of each order as the stream is replayed. Cuts must come in order of their prefixes. */
final class OrderVersions {
    private static final int ABSENT = -1;

    private final OrderStream stream;
    private final int[] versions;
    private long nextIndex;

    OrderVersions(OrderStream stream, long changeCount) {
        this.stream = stream;
        versions = new int[Math.toIntExact(stream.getKeyBound(changeCount))];
        Arrays.fill(versions, ABSENT);
        Arrays.fill(versions, 0, (int) stream.historyCount(), OrderStream.IMPORTED_VERSION);
    }

    /** Adds the orders that exist after the {@code visible} changes to {@code answer}. */
    void addOrders(VisibleChanges visible, ExpectedAnswer answer) {
        for (; nextIndex < visible.prefixEnd(); nextIndex++) {
            applyChange(nextIndex);
        }
        Map<Integer, Integer> versionsAtPrefix = new HashMap<>();
        visible.suffix().stream().forEach(offset -> {
            int key = (int) stream.getKey(nextIndex + offset);
            versionsAtPrefix.putIfAbsent(key, versions[key]);
            applyChange(nextIndex + offset);
        });
        try (TaskGroup tasks = new TaskGroup(Runtime.getRuntime().availableProcessors())) {
            for (int key = 0; key < versions.length; key += RowChunk.MAX_ROW_COUNT) {
                int start = key;
                int end = Math.min(versions.length, start + RowChunk.MAX_ROW_COUNT);
                if (answer.overlapsKeys(start, end)
                        && answer.overlapsTimes(stream.getCreationTime(start), stream.getCreationTime(end))) {
                    tasks.submit(() -> answer.addRows(generateRows(start, end), _ -> true, new int[end - start]));
                }
            }
            tasks.awaitCompletion();
        }
        versionsAtPrefix.forEach((key, version) -> versions[key] = version);
    }

    private void applyChange(long index) {
        versions[(int) stream.getKey(index)] = stream.isDelete(index) ? ABSENT : Math.toIntExact(index + 1);
    }

    private Rows generateRows(int startKey, int endKey) {
        Rows rows = new Rows(Table.ORDERS, endKey - startKey);
        for (int key = startKey; key < endKey; key++) {
            if (versions[key] != ABSENT) {
                stream.appendVersion(rows, key, versions[key]);
            }
        }
        return rows;
    }
}
