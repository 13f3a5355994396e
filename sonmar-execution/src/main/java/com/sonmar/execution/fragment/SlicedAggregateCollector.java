package com.sonmar.execution.fragment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.PartialAggregator;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.functions.evaluate.Evaluator;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Divides each batch by time slice once, and adds the parts to every aggregation that includes the slice. Each aggregation
 * receives several batches at a time, so that its table stays in the processor's cache.
 */
final class SlicedAggregateCollector implements OutputCollector {
    private static final int BUFFERED_ROW_COUNT = 65_536;

    /** Larger tables have few groups in common, so only the receiver merges them. */
    private static final int MAX_MERGED_GROUP_COUNT = 32_768;

    private static final int MAX_CACHED_GROUP_COUNT = 200_000;
    /** The tables of all cells together allow at least this many threads. */
    private static final int MIN_TABLE_COUNT = 32;
    /** A larger table with fewer rows for each group is emitted at once, so that it stays in the processor's cache. */
    private static final int MIN_ROWS_PER_GROUP = 2;

    private static final int MAX_BATCH_BYTES = 12 << 20;

    private final FragmentOutput.SlicedAggregates output;
    private final MemoryBudget budget;
    private final List<SliceInput> inputs;
    private final List<Member> members = new ArrayList<>();
    private final SpillBuffer batches;
    private int mergeRound;

    private record Member(
            FragmentOutput.SlicedAggregation definition,
            SharedFilter filter,
            PartialAggregator aggregator,
            List<Cell> cells) {}

    /** A filter over the scan's columns, evaluated once for all aggregations that have it. */
    private record SharedFilter(int index, RowFilter predicate) {}

    private record Table(GroupTable groups, MemoryBudget.Reservation memory, AtomicLong rowCount) {}

    SlicedAggregateCollector(FragmentOutput.SlicedAggregates output, MemoryBudget budget) {
        this.output = output;
        this.budget = budget;
        batches = new SpillBuffer(budget);
        inputs = Stream.generate(SliceInput::new).limit(output.starts().length).toList();
        Map<List<Object>, SharedFilter> filters = new HashMap<>();
        for (FragmentOutput.SlicedAggregation each : output.aggregations()) {
            Expression predicate = Expressions.remapColumns(each.filter(), each.columns()::get);
            SharedFilter filter = filters.computeIfAbsent(
                    List.of(predicate, each.context()),
                    _ -> new SharedFilter(filters.size(), ExpressionCompiler.compileFilter(predicate, each.context())));
            Member member = new Member(
                    each,
                    filter,
                    new PartialAggregator(each.groupKeys(), each.aggregates(), each.context()),
                    new ArrayList<>());
            for (int slice : each.slices()) {
                Cell cell = new Cell(
                        member,
                        (long) members.size() * inputs.size() + slice,
                        Math.ceilDiv(MIN_TABLE_COUNT, output.aggregations().size()));
                member.cells().add(cell);
                inputs.get(slice).cells.add(cell);
            }
            members.add(member);
        }
    }

    @Override
    public Consumer<Batch> createSink() {
        Evaluator time = ExpressionCompiler.compile(
                output.time(), members.getFirst().definition().context());
        return batch -> divideRows(batch, ((LongVector) time.evaluate(batch)).values());
    }

    @Override
    public List<Runnable> planMergeSteps() {
        return switch (mergeRound++) {
            case 0 ->
                inputs.stream()
                        .<Runnable>map(input -> () -> input.aggregateRows(input.takeRows()))
                        .toList();
            case 1 ->
                members.stream()
                        .<Runnable>map(member -> () -> member.cells().forEach(Cell::emitStates))
                        .toList();
            default -> List.of();
        };
    }

    @Override
    public BatchStream finish() {
        return batches.takeRows();
    }

    private void divideRows(Batch batch, long[] times) {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
        for (int row = 0; row < batch.rowCount(); row++) {
            min = Math.min(min, times[row]);
            max = Math.max(max, times[row]);
        }
        int first = findPrecedingSlice(min);
        if (first >= 0 && max < output.ends()[first]) {
            inputs.get(first).addRows(batch);
            return;
        }
        // A counting sort by slice; the counts are two elements ahead, so that placing the rows leaves the starts.
        int[] slices = new int[batch.rowCount()];
        int[] starts = new int[inputs.size() + 2];
        long rangeStart = Long.MAX_VALUE;
        long rangeEnd = Long.MAX_VALUE;
        int slice = -1;
        for (int row = 0; row < slices.length; row++) {
            long time = times[row];
            if (time < rangeStart || time >= rangeEnd) {
                slice = findPrecedingSlice(time);
                rangeStart = slice < 0 ? Long.MIN_VALUE : output.starts()[slice];
                rangeEnd = slice + 1 < inputs.size() ? output.starts()[slice + 1] : Long.MAX_VALUE;
            }
            slices[row] = slice >= 0 && time < output.ends()[slice] ? slice : -1;
            if (slices[row] >= 0) {
                starts[slice + 2]++;
            }
        }
        for (int index = 1; index < starts.length; index++) {
            starts[index] += starts[index - 1];
        }
        int[] rows = new int[starts[starts.length - 1]];
        for (int row = 0; rows.length > 0 && row < slices.length; row++) {
            if (slices[row] >= 0) {
                rows[starts[slices[row] + 1]++] = row;
            }
        }
        for (int index = 0; index < inputs.size(); index++) {
            if (starts[index] < starts[index + 1]) {
                int[] part = Arrays.copyOfRange(rows, starts[index], starts[index + 1]);
                inputs.get(index).addRows(batch.select(part, part.length));
            }
        }
    }

    /** Returns the last slice that starts at or before {@code time}, or -1. */
    private int findPrecedingSlice(long time) {
        int index = Arrays.binarySearch(output.starts(), time);
        return index >= 0 ? index : -index - 2;
    }

    /** The rows of one slice that have not been aggregated yet. */
    private static final class SliceInput {
        private final List<Cell> cells = new ArrayList<>();
        private List<Batch> pending = new ArrayList<>();
        private int pendingRowCount;

        void addRows(Batch batch) {
            List<Batch> rows;
            synchronized (this) {
                pending.add(batch);
                pendingRowCount += batch.rowCount();
                rows = pendingRowCount < BUFFERED_ROW_COUNT ? List.of() : takeRows();
            }
            aggregateRows(rows);
        }

        synchronized List<Batch> takeRows() {
            List<Batch> rows = pending;
            pending = new ArrayList<>();
            pendingRowCount = 0;
            return rows;
        }

        /** A cell whose tables are all in use comes last, so that it rarely needs another one. */
        void aggregateRows(List<Batch> rows) {
            if (rows.isEmpty()) {
                return;
            }
            Map<Integer, List<Batch>> rowsByFilter = new HashMap<>();
            Consumer<Cell> aggregation = cell -> cell.addRows(rowsByFilter.computeIfAbsent(
                    cell.member.filter().index(),
                    _ -> rows.stream()
                            .map(cell.member.filter().predicate()::apply)
                            .filter(batch -> batch.rowCount() > 0)
                            .toList()));
            List<Cell> busyCells = new ArrayList<>();
            for (Cell cell : cells) {
                if (cell.isBusy()) {
                    busyCells.add(cell);
                } else {
                    aggregation.accept(cell);
                }
            }
            busyCells.forEach(aggregation);
        }
    }

    /** The states of one aggregation in one slice. */
    private final class Cell {
        private final Member member;
        private final long tag;
        private final Deque<Table> idleTables = new ConcurrentLinkedDeque<>();
        private final AtomicLong emittedBytes = new AtomicLong();
        private final Semaphore tablePermits;

        private volatile boolean isOversized;

        Cell(Member member, long tag, int maxTableCount) {
            tablePermits = new Semaphore(maxTableCount);
            this.member = member;
            this.tag = tag;
        }

        boolean isBusy() {
            return tablePermits.availablePermits() == 0;
        }

        void addRows(List<Batch> input) {
            if (isOversized || input.isEmpty()) {
                return;
            }
            tablePermits.acquireUninterruptibly();
            try {
                addToTable(input);
            } finally {
                tablePermits.release();
            }
        }

        private void addToTable(List<Batch> input) {
            Table table = Objects.requireNonNullElseGet(idleTables.pollFirst(), this::createTable);
            for (Batch batch : input) {
                table.rowCount().addAndGet(batch.rowCount());
                Batch rows = batch.selectColumns(member.definition().columns());
                member.aggregator()
                        .splitRows(rows, table.groups()::getGroupCount, budget, slice -> addSlice(table, slice));
            }
            long sizeInBytes = table.memory().getSizeInBytes();
            int groupCount = table.groups().getGroupCount();
            if (groupCount > (emittedBytes.get() == 0 ? MAX_CACHED_GROUP_COUNT : MAX_MERGED_GROUP_COUNT)
                    && (long) groupCount * MIN_ROWS_PER_GROUP > table.rowCount().get()) {
                emitTable(table);
            } else {
                idleTables.addFirst(table);
            }
            if (isOversized
                    || sizeInBytes + emittedBytes.get() > member.definition().maxTableBytes()) {
                isOversized = true;
                for (Table idle = idleTables.poll(); idle != null; idle = idleTables.poll()) {
                    idle.memory().close();
                }
            }
        }

        /** A table that exceeds its limit is discarded, so it takes no more rows. */
        private void addSlice(Table table, Batch rows) {
            if (table.memory().getSizeInBytes() <= member.definition().maxTableBytes()) {
                member.aggregator().addRows(table.groups(), rows);
                table.memory().resize(table.groups().getSizeInBytes());
            }
        }

        void emitStates() {
            if (isOversized) {
                batches.addRows(
                        TaggedBatch.encodeRows(~tag, new Batch(List.of(), 0)).toRow());
            }
            for (Table table = idleTables.pollLast(); table != null; table = idleTables.pollLast()) {
                if (table.groups().getGroupCount() <= MAX_MERGED_GROUP_COUNT && !idleTables.isEmpty()) {
                    idleTables.getFirst().groups().mergeStates(table.groups().getStates());
                    table.memory().close();
                } else {
                    emitTable(table);
                }
            }
        }

        private Table createTable() {
            GroupTable groups = member.aggregator().createTable();
            if (emittedBytes.get() > 0) {
                groups.setExpectedGroupCount(MAX_MERGED_GROUP_COUNT);
            }
            return new Table(groups, budget.createReservation(), new AtomicLong());
        }

        private void emitTable(Table table) {
            Batch states = table.groups().getStates();
            int batchCount = (int) (states.getSizeInBytes() / MAX_BATCH_BYTES) + 1;
            Batches.splitByRowCount(states, Math.ceilDiv(states.rowCount(), batchCount))
                    .forEach(part -> {
                        TaggedBatch encoded = TaggedBatch.encodeRows(tag, part);
                        emittedBytes.addAndGet(encoded.bytes().length);
                        batches.addRows(encoded.toRow());
                    });
            table.memory().close();
        }
    }
}
