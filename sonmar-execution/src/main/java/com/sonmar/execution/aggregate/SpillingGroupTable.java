package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.HashPartitioner;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.AggregateCall;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Merges partial states on several threads, within a memory budget. It is one {@link GroupTable} until that has many
 * groups, and then one for each hash partition. A partition that does not fit writes its states to disk and starts over.
 */
public final class SpillingGroupTable {
    private static final int MAX_UNPARTITIONED_GROUP_COUNT = 1 << 18;
    private static final double MAX_LIMIT_FRACTION = 0.7;

    /** A table below this fraction of the limit is not divided, however much memory the rest of the query holds. */
    private static final double MIN_DIVIDED_FRACTION = 1.0 / 32;

    /** The size of a table relative to its states. */
    private static final int TABLE_SIZE_FACTOR = 2;

    private final List<DataType> keyTypes;
    private final List<AggregateCall> aggregates;
    private final MemoryBudget budget;
    private final int level;
    private final Partition whole;
    private volatile List<Partition> partitions = List.of();

    public SpillingGroupTable(List<DataType> keyTypes, List<AggregateCall> aggregates, MemoryBudget budget) {
        this(keyTypes, aggregates, budget, 0);
    }

    /** Creates the table of states that have been partitioned {@code level} times. */
    public SpillingGroupTable(List<DataType> keyTypes, List<AggregateCall> aggregates, MemoryBudget budget, int level) {
        this.keyTypes = keyTypes;
        this.aggregates = aggregates;
        this.budget = budget;
        this.level = level;
        whole = new Partition();
    }

    /** Thread-safe. The other methods are called after the last merge. */
    public void mergeStates(Batch states) {
        Batches.splitWideDictionaries(states, this::mergeSlice);
    }

    private void mergeSlice(Batch states) {
        if (!isPartitioned() && mergeIntoWhole(states)) {
            return;
        }
        new HashPartitioner(level)
                .splitRows(
                        states,
                        states.columns().subList(0, keyTypes.size()),
                        (rows, partition) -> partitions.get(partition).mergeStates(rows));
    }

    /** Call it before the first merge. */
    public void setExpectedGroupCount(long expectedCount) {
        whole.table.setExpectedGroupCount((int) Math.min(expectedCount, MAX_UNPARTITIONED_GROUP_COUNT));
    }

    public List<DataType> getStateTypes() {
        return whole.table.getStateTypes();
    }

    public boolean isPartitioned() {
        return !partitions.isEmpty();
    }

    /** Returns the partial states, among which a group may occur more than once, and empties the table. */
    public BatchStream takeStates() {
        return BatchStream.concatenate((isPartitioned() ? partitions : List.of(whole))
                .stream()
                        .<Supplier<BatchStream>>map(partition -> partition::takeStates)
                        .toList());
    }

    /**
     * Passes the results to {@code consumer}, and empties the table. Unless it {@link #isPartitioned}, that is one
     * batch; otherwise several threads call the consumer.
     */
    public void takeResults(Consumer<Batch> consumer) {
        if (!isPartitioned()) {
            consumer.accept(whole.takeTable().getResults());
            return;
        }
        long spilledBytes = partitions.stream()
                .mapToLong(partition -> partition.spilledStates.getSizeInBytes())
                .max()
                .orElseThrow();
        if (spilledBytes > 0) {
            partitions.forEach(Partition::spillTable);
        }
        HashPartitioner.forEachPartition(TABLE_SIZE_FACTOR * spilledBytes, budget, index -> {
            Partition partition = partitions.get(index);
            if (spilledBytes == 0) {
                consumer.accept(partition.takeTable().getResults());
                return;
            }
            SpillingGroupTable table = new SpillingGroupTable(keyTypes, aggregates, budget, level + 1);
            partition.spilledStates.takeRows().forEach(table::mergeStates);
            table.takeResults(consumer);
        });
    }

    /** Returns false if another thread has partitioned the table. */
    private synchronized boolean mergeIntoWhole(Batch states) {
        if (isPartitioned()) {
            return false;
        }
        whole.table.mergeStates(states);
        long sizeInBytes = whole.table.getSizeInBytes();
        if (keyTypes.isEmpty()
                || level > HashPartitioner.MAX_LEVEL
                || sizeInBytes < MIN_DIVIDED_FRACTION * budget.getLimitBytes() && !hasManyGroups()) {
            whole.memory.resize(sizeInBytes);
        } else if (hasManyGroups() || !whole.memory.tryResize(sizeInBytes, MAX_LIMIT_FRACTION)) {
            partitions = Stream.generate(Partition::new)
                    .limit(HashPartitioner.PARTITION_COUNT)
                    .toList();
            mergeStates(whole.takeTable().getStates());
        }
        return true;
    }

    /** The first level is partitioned early, so that threads merge in parallel. */
    private boolean hasManyGroups() {
        return level == 0 && whole.table.getGroupCount() > MAX_UNPARTITIONED_GROUP_COUNT;
    }

    private final class Partition {
        private final MemoryBudget.Reservation memory = budget.createReservation();
        private final SpillBuffer spilledStates = new SpillBuffer(budget);
        private GroupTable table = new GroupTable(keyTypes, aggregates);

        synchronized void mergeStates(Batch states) {
            table.mergeStates(states);
            if (!memory.tryResize(table.getSizeInBytes(), MAX_LIMIT_FRACTION)) {
                spillTable();
            }
        }

        void spillTable() {
            spilledStates.spillRows(Batches.splitRows(takeTable().getStates()));
        }

        BatchStream takeStates() {
            return BatchStream.concatenate(List.of(
                    spilledStates::takeRows, () -> Batches.splitRows(takeTable().getStates())));
        }

        GroupTable takeTable() {
            GroupTable taken = table;
            table = new GroupTable(keyTypes, aggregates);
            memory.close();
            return taken;
        }
    }
}
