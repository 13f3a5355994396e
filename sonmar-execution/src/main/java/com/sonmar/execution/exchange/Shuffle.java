package com.sonmar.execution.exchange;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.join.KeyFilter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows that workers hold in hash partitions.
 *
 * @param taskIds name the tasks that produced them, within their query
 */
public record Shuffle(List<Integer> taskIds, List<DataType> types, Summary summary) {
    /** @param keyFilter a Bloom filter of the first key column, if one was requested and is selective */
    public record Summary(
            long rowCount, long sizeInBytes, @Nullable KeyFilter keyFilter) {
        public Summary merge(Summary other) {
            long totalCount = rowCount + other.rowCount;
            return new Summary(
                    totalCount,
                    sizeInBytes + other.sizeInBytes,
                    keyFilter == null || other.keyFilter == null || !KeyFilter.canHold(totalCount)
                            ? null
                            : keyFilter.unite(other.keyFilter));
        }
    }

    public Shuffle merge(Shuffle other) {
        return new Shuffle(
                Stream.concat(taskIds.stream(), other.taskIds.stream()).toList(), types, summary.merge(other.summary));
    }

    public Shuffle withoutKeyFilter() {
        return new Shuffle(taskIds, types, new Summary(summary.rowCount, summary.sizeInBytes, null));
    }
}
