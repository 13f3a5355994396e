package com.sonmar.incremental.segment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.PoolExhaustedException;
import com.sonmar.execution.memory.WideStepPermits;
import com.sonmar.execution.plan.ColumnMapping;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Counts the equal rows of a long scan, so that the fragment's expressions and aggregates run a few times for each distinct row
 * instead of once for each row. Thread-safe, apart from {@link #finishStates}.
 */
final class RowCounter {
    /** Clearing and adding the counts of one code costs about as much as scanning this many rows for each task. */
    static final int ROWS_PER_CODE = 8;

    /** Shorter scans, such as the steps of a view, repeat too few rows. */
    private static final long MIN_CANDIDATE_COUNT = 2_000_000;

    private static final int MAX_CODE_COUNT = 1 << 21;

    /** A scan that selects fewer rows than this for each code repeats too few of them. */
    private static final int MIN_PASSED_ROWS_PER_CODE = 3;

    /** The counts of all threads take at most this part of the request's memory limit. */
    private static final int LIMIT_DIVISOR = 8;

    private final PreparedScan scan;
    private final RowDomain domain;
    private final MemoryBudget memory;
    private final MemoryBudget.Reservation reservation;

    /** Each has the number of rows with each code. */
    private final Deque<int[]> idleCounts = new ConcurrentLinkedDeque<>();

    /** The rows that went to the executor instead. Cells and rollups may leave only a few. */
    private final AtomicLong passedRowCount = new AtomicLong();

    private RowCounter(PreparedScan scan, RowDomain domain, MemoryBudget memory) {
        this.scan = scan;
        this.domain = domain;
        this.memory = memory;
        reservation = memory.createReservation();
    }

    /** Returns null unless the {@code candidateCount} rows of {@code segments} that {@code scan} tests are far more than can be distinct. */
    static @Nullable RowCounter create(
            PreparedScan scan, List<Segment> segments, long candidateCount, MemoryBudget memory) {
        return candidateCount >= MIN_CANDIDATE_COUNT
                        && candidateCount <= Integer.MAX_VALUE
                        && !hasCells(scan, segments.get(segments.size() / 2))
                        && RowDomain.create(
                                        scan, segments, Math.min(MAX_CODE_COUNT, candidateCount / ROWS_PER_CODE / 4))
                                instanceof RowDomain domain
                ? new RowCounter(scan, domain, memory)
                : null;
    }

    int getCodeCount() {
        return domain.codeCount();
    }

    boolean hasRows() {
        return !idleCounts.isEmpty();
    }

    /** Lends {@code action} a consumer that counts rows, and passes those that it cannot count to {@code rowSink}. */
    void borrowSink(Consumer<EncodedBatch> rowSink, Consumer<Consumer<EncodedBatch>> action) {
        CountingSink sink = new CountingSink(rowSink);
        action.accept(sink);
        if (sink.counts != null) {
            idleCounts.addFirst(sink.counts);
        }
    }

    /**
     * Returns the states of the counted rows, by Horner's method: for each bit of the counts, it doubles the states and adds those of
     * the rows whose count has that bit. That needs no weighted form of any aggregate. The counter {@link #hasRows}.
     */
    Batch finishStates() {
        int[] counts = idleCounts.remove();
        for (int[] other = idleCounts.poll(); other != null; other = idleCounts.poll()) {
            for (int code = 0; code < counts.length; code++) {
                counts[code] += other[code];
            }
        }
        int usedBits = 0;
        for (int count : counts) {
            usedBits |= count;
        }
        Batch states = createTable().getStates();
        for (int bit = BitSlices.countBits(usedBits) - 1; bit >= 0; bit--) {
            GroupTable table = createTable();
            table.mergeStates(states);
            table.mergeStates(states);
            int rowBit = bit;
            try (MemoryBudget phase = memory.createPhase()) {
                WideStepPermits.PROCESS.runStep(() -> aggregateRows(counts, rowBit, scan.createRowExecutor(phase))
                        .forEach(table::mergeStates));
            }
            reservation.resize((long) Integer.BYTES * counts.length + 2 * table.getSizeInBytes());
            states = table.getStates();
        }
        return states;
    }

    /** The rows that cells leave have plain sums, which cost no more than counting. */
    private static boolean hasCells(PreparedScan scan, Segment segment) {
        int[] columnIndexes = scan.getColumns().stream()
                .mapToInt(segment.layout().columns()::indexOf)
                .toArray();
        return scan.getScanPlan().cells().get() instanceof CellPlan plan
                && Arrays.stream(columnIndexes)
                        .allMatch(index -> segment.columns().get(index).isPacked())
                && SegmentCells.create(plan, segment, columnIndexes) != null;
    }

    private GroupTable createTable() {
        FragmentOutput.PartialAggregate output =
                (FragmentOutput.PartialAggregate) scan.getFragment().output();
        return new GroupTable(ColumnMapping.getTypes(output.groupKeys()), output.aggregates());
    }

    private List<Batch> aggregateRows(int[] counts, int bit, FragmentExecutor executor) {
        Consumer<Batch> sink = executor.createSink();
        int[] codes = new int[Batch.TARGET_ROW_COUNT];
        for (int code = 0; code < counts.length; ) {
            int rowCount = 0;
            for (; code < counts.length && rowCount < codes.length; code++) {
                codes[rowCount] = code;
                rowCount += counts[code] >>> bit & 1;
            }
            if (rowCount > 0) {
                sink.accept(domain.decodeRows(codes, rowCount));
            }
        }
        return executor.finish();
    }

    /** Returns null while too few rows have come to pay for the counts, or if there is no memory for more of them. */
    private int @Nullable [] takeCounts() {
        if (passedRowCount.get() < (long) MIN_PASSED_ROWS_PER_CODE * domain.codeCount()) {
            return null;
        }
        if (idleCounts.pollFirst() instanceof int[] counts) {
            return counts;
        }
        return tryReserveCounts() ? new int[domain.codeCount()] : null;
    }

    private synchronized boolean tryReserveCounts() {
        long sizeInBytes = reservation.getSizeInBytes() + (long) Integer.BYTES * domain.codeCount();
        if (sizeInBytes > memory.getLimitBytes() / LIMIT_DIVISOR) {
            return false;
        }
        try {
            reservation.resize(sizeInBytes);
            return true;
        } catch (PoolExhaustedException _) {
            return false;
        }
    }

    private static void countCodes(int[] codes, int rowCount, int[] counts) {
        for (int row = 0; row < rowCount; row++) {
            counts[codes[row]]++;
        }
    }

    /** Used by one thread. */
    private final class CountingSink implements Consumer<EncodedBatch> {
        private final Consumer<EncodedBatch> rowSink;
        private int @Nullable [] counts;
        private boolean isCounted;

        CountingSink(Consumer<EncodedBatch> rowSink) {
            this.rowSink = rowSink;
        }

        @Override
        public void accept(EncodedBatch rows) {
            counts = counts == null ? takeCounts() : counts;
            isCounted = false;
            if (counts instanceof int[] target) {
                SharedArrays.borrowPool(pool -> {
                    if (domain.encodeRows(rows, pool) instanceof int[] codes) {
                        countCodes(codes, rows.rowCount(), target);
                        isCounted = true;
                    }
                });
            }
            if (!isCounted) {
                passedRowCount.addAndGet(rows.rowCount());
                rowSink.accept(rows);
            }
        }
    }
}
