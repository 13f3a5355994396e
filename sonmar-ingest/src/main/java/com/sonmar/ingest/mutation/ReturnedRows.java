package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.functions.expression.Expression;
import com.sonmar.ingest.append.WriteMemoryPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of a write's RETURNING clause. It follows the write's replays, so that after the commit it describes the stored rows. */
public final class ReturnedRows {
    private final TableDefinition table;
    private final List<Expression> expressions;

    /** Each row has the results, and then the primary key. */
    private final Deque<Batch> batches = new ArrayDeque<>();

    /** The rows of the replayed keys, or null for one that the write no longer changes. */
    private final Map<RowKey, @Nullable RowReference> replayedRows = new LinkedHashMap<>();

    private @Nullable Evaluation evaluation;
    private long nextRowNumber;

    private record Evaluation(Projection projection, WriteMemoryPool.Reservation memory) {}

    /** {@code expressions} read a written row, then the further outputs of the write's plan, and last a bigint that numbers the rows. */
    public ReturnedRows(TableDefinition table, List<Expression> expressions) {
        this.table = table;
        this.expressions = Stream.concat(
                        expressions.stream().map(StatementRows.createNonceBinder()),
                        table.primaryKey().stream()
                                .map(column -> new Expression.ColumnReference(column, table.getColumnType(column))))
                .toList();
    }

    /** Discards the rows of an earlier evaluation of the write. */
    public void startEvaluation(CutEvaluator cut, WriteMemoryPool.Reservation memory) {
        batches.clear();
        replayedRows.clear();
        evaluation = new Evaluation(cut.compileExpressions(expressions), memory);
    }

    /** Returns the rows as they are at the first read, which must follow the write's last replay. */
    public BatchStream openStream() {
        List<Integer> resultColumns =
                IntStream.range(0, getResultCount()).boxed().toList();
        return () -> {
            Batch batch = batches.isEmpty() ? takeReplayedRows() : applyReplays(batches.removeFirst());
            return batch == null ? null : batch.selectColumns(resultColumns);
        };
    }

    void addRows(Batch rows) {
        evaluateRows(rows, results -> {
            requireNonNull(evaluation).memory().reserve(results.getSizeInBytes());
            batches.add(results);
        });
    }

    /** Starts a replay of {@code keys}. {@link #replaceRows} then receives those that the write still changes. */
    void removeRows(List<RowKey> keys) {
        keys.forEach(key -> replayedRows.put(key, null));
    }

    void replaceRows(Batch rows) {
        evaluateRows(rows, results -> {
            for (int row = 0; row < results.rowCount(); row++) {
                replayedRows.put(getKey(results, row), new RowReference(results, row));
            }
        });
    }

    private void evaluateRows(Batch rows, Consumer<Batch> output) {
        if (rows.rowCount() > 0) {
            requireNonNull(evaluation).projection().evaluate(Batches.appendRowNumbers(rows, nextRowNumber), output);
            nextRowNumber += rows.rowCount();
        }
    }

    /** A replayed row keeps its position, since clients match the results of an INSERT with its values by that. */
    private Batch applyReplays(Batch batch) {
        if (replayedRows.isEmpty()) {
            return batch;
        }
        List<RowReference> rows = new ArrayList<>();
        for (int row = 0; row < batch.rowCount(); row++) {
            RowKey key = getKey(batch, row);
            if (!replayedRows.containsKey(key)) {
                rows.add(new RowReference(batch, row));
            } else if (replayedRows.remove(key) instanceof RowReference replayed) {
                rows.add(replayed);
            }
        }
        return gatherRows(rows);
    }

    /** Returns the rows of the keys that only a replay has changed, or null if none remains. */
    private @Nullable Batch takeReplayedRows() {
        List<RowReference> rows =
                replayedRows.values().stream().filter(Objects::nonNull).toList();
        replayedRows.clear();
        return rows.isEmpty() ? null : gatherRows(rows);
    }

    private Batch gatherRows(List<RowReference> rows) {
        return RowReference.gatherRows(
                expressions.stream().map(Expression::type).toList(), rows);
    }

    private RowKey getKey(Batch results, int row) {
        return RowKey.of(
                table,
                IntStream.range(getResultCount(), expressions.size()).boxed().toList(),
                results,
                row);
    }

    private int getResultCount() {
        return expressions.size() - table.primaryKey().size();
    }
}
