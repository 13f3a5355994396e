package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Appends each part of a {@link KeyedStatement} on condition that its keys are unchanged since the cut at which it was
 * evaluated. The keys of a refused part, and no others, are evaluated again at a fresh cut.
 *
 * <p>With an idempotency key a part keeps its identity through all its evaluations, and is appended even when it has
 * become empty. The shard commits one evaluation of it, whichever attempts race, and reports that one's row count.
 * Without a key, a refused part is split, so that a hot key stops invalidating the others. A part
 * that is refused again, and cannot be split, gets a {@link KeyReservation} for its next evaluation.
 */
final class ConditionalWrite implements BufferedWrite {
    static final int MAX_KEYS_PER_READ = 32_768;

    private static final int SPLIT_FACTOR = 4;

    private static final Duration RESERVATION_MARGIN = Duration.ofMillis(50);

    private final long ownerId = ThreadLocalRandom.current().nextLong();

    private final WriteContext context;
    private final TableDefinition table;
    private final KeyedStatement statement;
    private final String timeZone;
    private final WriteOutcome outcome;
    private final List<PartAppender.Append> appends;

    ConditionalWrite(
            WriteContext context,
            TableDefinition table,
            KeyedStatement statement,
            String timeZone,
            List<PartAppender.Append> appends,
            WriteOutcome outcome) {
        this.context = context;
        this.table = table;
        this.statement = statement;
        this.timeZone = timeZone;
        this.appends = appends;
        this.outcome = outcome;
    }

    @Override
    public List<Part> getParts() {
        return appends.stream().map(PartAppender.Append::part).toList();
    }

    @Override
    public List<Long> append(CountChange countChange) {
        if (countChange == CountChange.ACCEPT
                && appends.size() == 1
                && appends.getFirst().identity() == null
                && appends.getFirst().part().getRowCount() == 1
                && statement.readsOnlyOwnRows()) {
            RowKey key = RowKey.of(table, appends.getFirst().part().getChanges().rows(), 0);
            return List.of(context.combiner()
                    .runStatement(
                            new StatementCombiner.Target(table, timeZone, key),
                            statement,
                            outcome,
                            () -> appendLocked(countChange, appends),
                            this::appendInstead));
        }
        return List.of(appendLocked(countChange, appends));
    }

    /** Evaluates and appends another statement on this write's keys. */
    private void appendInstead(KeyedStatement replacement, WriteOutcome replacementOutcome) {
        new ConditionalWrite(context, table, replacement, timeZone, appends, replacementOutcome)
                .appendLocked(CountChange.ACCEPT, List.of());
    }

    private long appendLocked(CountChange countChange, List<PartAppender.Append> firstAppends) {
        return context.keyLocks()
                .runLocked(table.id(), getParts(), () -> appendUntilCommitted(countChange, firstAppends));
    }

    /** Begins with a new evaluation if {@code firstAppends} is empty. */
    private long appendUntilCommitted(CountChange countChange, List<PartAppender.Append> firstAppends) {
        Deque<PartAppender.Append> refused = new ArrayDeque<>(firstAppends.isEmpty() ? appends : List.of());
        List<PartAppender.Append> pending = firstAppends;
        long rowCount = 0;
        long progressNanos = System.nanoTime();
        for (int round = 1; ; round++) {
            PartAppender.Result result = PartAppender.appendAll(context, table, pending, outcome);
            rowCount += result.committedRowCount();
            refused.addAll(result.conflicts());
            if (refused.isEmpty()) {
                return rowCount;
            }
            long nowNanos = System.nanoTime();
            if (result.conflicts().size() < pending.size() || pending.isEmpty()) {
                progressNanos = nowNanos;
            } else if (nowNanos - progressNanos > context.conflictTimeout().toNanos()) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "could not serialize access to table \"%s\": concurrent writes kept changing its rows for %d ms (%s)",
                        table.name(), context.conflictTimeout().toMillis(), IngestSettings.CONFLICT_TIMEOUT.key());
            }
            pending = evaluateAgain(refused, countChange, round);
        }
    }

    /** Removes parts from {@code refused}, up to a bounded number of keys, and returns their replacements. */
    private List<PartAppender.Append> evaluateAgain(
            Deque<PartAppender.Append> refused, CountChange countChange, int round) {
        long startNanos = System.nanoTime();
        List<KeyGroup> groups = new ArrayList<>();
        Map<RowKey, KeyGroup> groupsByKey = new LinkedHashMap<>();
        while (!refused.isEmpty() && groupsByKey.size() < MAX_KEYS_PER_READ) {
            PartAppender.Append append = refused.remove();
            Batch rows = append.part().getChanges().rows();
            int groupSize = append.identity() == null ? Math.ceilDiv(rows.rowCount(), SPLIT_FACTOR) : Integer.MAX_VALUE;
            groups.add(new KeyGroup(append));
            for (int row = 0; row < rows.rowCount(); row++) {
                if (row > 0 && row % groupSize == 0) {
                    groups.add(new KeyGroup(append));
                }
                if (groupsByKey.putIfAbsent(RowKey.of(table, rows, row), groups.getLast()) == null) {
                    groups.getLast().keyCount++;
                }
            }
        }
        try (CutEvaluator cut = new CutEvaluator(context, table, timeZone)) {
            cut.checkTableLayout();
            RowValidator validator = new RowValidator(table);
            if (!groupsByKey.isEmpty()) {
                statement.evaluateKeys(cut, groupsByKey.keySet(), new BufferedRows(table), output -> {
                    InputRows rows = validator.validate(output);
                    for (int row = 0; row < rows.rows().rowCount(); row++) {
                        requireNonNull(groupsByKey.get(RowKey.of(table, rows.rows(), row)))
                                .addRow(rows, row);
                    }
                });
            }
            if (countChange == CountChange.FAIL && validator.getRowCount() != groupsByKey.size()) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "could not serialize access to table \"%s\": after a concurrent write, a statement no longer affects the rows that it reported",
                        table.name());
            }
            Duration reservationTimeout = RESERVATION_MARGIN
                    .plusNanos(2 * (System.nanoTime() - startNanos))
                    .multipliedBy(round);
            return groups.stream()
                    .filter(group -> !group.rows.isEmpty() || group.refused.identity() != null)
                    .map(group -> group.toAppend(cut.getCut(), new KeyReservation(ownerId, reservationTimeout)))
                    .toList();
        }
    }

    /** The new changes of some keys of a refused part. */
    private final class KeyGroup {
        private final PartAppender.Append refused;
        private final List<RowReference> rows = new ArrayList<>();
        private final BitSet deletes = new BitSet();
        private int keyCount;

        KeyGroup(PartAppender.Append refused) {
            this.refused = refused;
        }

        void addRow(InputRows source, int row) {
            deletes.set(rows.size(), source.isDelete(row));
            rows.add(new RowReference(source.rows(), row));
        }

        PartAppender.Append toAppend(Cut cut, KeyReservation reservation) {
            Batch batch = RowReference.gatherRows(table.getColumnTypes(), rows);
            boolean[] deleteFlags = new boolean[rows.size()];
            deletes.stream().forEach(row -> deleteFlags[row] = true);
            RowChanges changes = new RowChanges(
                    batch, BucketRouter.getBuckets(table, batch), deletes.isEmpty() ? null : deleteFlags);
            return new PartAppender.Append(
                    Part.Unencoded.create(table, refused.part().shard(), changes),
                    refused.identity(),
                    cut,
                    keyCount == 1 || refused.identity() != null ? reservation : null);
        }
    }
}
