package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.key.GroupIndex;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.sort.RowComparator;
import com.sonmar.functions.expression.EvaluationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drops rows that enough others of their partition precede. It gives up if the partitions are too many for that to pay. */
final class PartitionTopNCollector implements OutputCollector {
    private static final long MAX_KEPT_BYTES = 2 << 20;
    private static final int LIMIT_TO_KEPT_RATIO = 512;
    private static final int PENDING_TO_KEPT_RATIO = 3;

    private final FragmentOutput.PartitionTopN output;
    private final List<DataType> types;
    private final Projection projection;
    private final MemoryBudget budget;
    private final SpillBuffer rows;
    private final Consumer<Batch> destination;
    private final Queue<Sink> sinks = new ConcurrentLinkedQueue<>();

    PartitionTopNCollector(
            FragmentOutput.PartitionTopN output,
            EvaluationContext context,
            MemoryBudget budget,
            @Nullable Consumer<Batch> earlyOutput) {
        this.output = output;
        this.budget = budget;
        types = ColumnMapping.getTypes(output.expressions());
        projection = new Projection(output.expressions(), context);
        rows = new SpillBuffer(budget);
        destination = earlyOutput == null ? rows::addRows : earlyOutput;
    }

    @Override
    public Consumer<Batch> createSink() {
        Sink sink = new Sink();
        sinks.add(sink);
        return batch -> projection.evaluate(batch, sink::addRows);
    }

    @Override
    public BatchStream finish() {
        for (Sink sink : sinks) {
            sink.emitRows(rows::addRows);
        }
        return rows.takeRows();
    }

    private Batch selectFirstRows(Batch batch) {
        GroupIndex index = new GroupIndex(
                output.partitionColumns().stream().map(types::get).toList());
        int[] partitions = new int[batch.rowCount()];
        index.addAll(batch.selectColumns(output.partitionColumns()), partitions);
        int[] starts = new int[index.size() + 1];
        for (int partition : partitions) {
            starts[partition + 1] = Math.min(starts[partition + 1] + 1, output.count());
        }
        for (int partition = 0; partition < index.size(); partition++) {
            starts[partition + 1] += starts[partition];
        }
        int[] ends = starts.clone();
        int[] firstRows = new int[starts[index.size()]];
        RowComparator comparator = RowComparator.create(batch, batch, output.keys());
        // An insertion sort into each partition's range, in which a full range loses its last row.
        for (int row = 0; row < partitions.length; row++) {
            int partition = partitions[row];
            boolean isFull = ends[partition] == starts[partition + 1];
            if (!isFull || comparator.compareRows(row, firstRows[ends[partition] - 1]) < 0) {
                int target = isFull ? ends[partition] - 1 : ends[partition]++;
                for (; target > starts[partition] && comparator.compareRows(row, firstRows[target - 1]) < 0; target--) {
                    firstRows[target] = firstRows[target - 1];
                }
                firstRows[target] = row;
            }
        }
        return batch.select(firstRows, firstRows.length);
    }

    private final class Sink {
        private final MemoryBudget.Reservation memory = budget.createReservation();
        private final List<Batch> batches = new ArrayList<>();
        private final long maxKeptBytes = Math.min(MAX_KEPT_BYTES, budget.getLimitBytes() / LIMIT_TO_KEPT_RATIO);
        private long keptBytes;

        void addRows(Batch batch) {
            if (keptBytes > maxKeptBytes) {
                destination.accept(batch);
                return;
            }
            Batch selected = selectFirstRows(batch);
            batches.add(selected);
            memory.grow(Batches.getFlatSizeInBytes(selected));
            if (memory.getSizeInBytes() > PENDING_TO_KEPT_RATIO * keptBytes) {
                Batch kept = selectFirstRows(Batch.concatenate(types, batches));
                batches.clear();
                batches.add(kept);
                keptBytes = Batches.getFlatSizeInBytes(kept);
                memory.resize(keptBytes);
                if (keptBytes > maxKeptBytes) {
                    emitRows(destination);
                }
            }
        }

        void emitRows(Consumer<Batch> consumer) {
            batches.forEach(batch -> Batches.splitRows(batch).forEach(consumer));
            batches.clear();
            memory.close();
        }
    }
}
