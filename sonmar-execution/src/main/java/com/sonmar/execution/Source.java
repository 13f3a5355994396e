package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.execution.fragment.RowRestriction;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.Expression;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The input of a {@link Pipeline}. */
sealed interface Source {
    int getColumnCount();

    /**
     * A scan, which runs on workers. Its {@code restriction} is no step of a pipeline, so a rewrite of the steps cannot displace it.
     *
     * @param hasHiddenRows whether {@link #deferConjuncts} has weakened {@code restriction}
     */
    record Table(TableDefinition table, List<Integer> columns, RowRestriction restriction, boolean hasHiddenRows)
            implements Source {
        /** Returns the index of the time column among {@code columns}, or -1. */
        int findTimeColumn() {
            return table.timeColumn() instanceof Integer column ? columns.indexOf(column) : -1;
        }

        /** Appends {@code conjuncts}, those of a barrier with {@code identity}, to the restriction. */
        Table addRestriction(List<Expression> conjuncts, List<Expression> identity) {
            boolean readsTime = findTimeColumn() >= 0
                    && ColumnMapping.findColumns(conjuncts).get(findTimeColumn());
            return new Table(
                    table,
                    columns,
                    new RowRestriction(
                            Lists.concatenate(restriction.conjuncts(), conjuncts),
                            Lists.concatenate(restriction.timeIdentity(), readsTime ? identity : List.of())),
                    hasHiddenRows);
        }

        /** Leaves {@code deferred} conjuncts of the restriction to the caller. Only leakproof fragments can read the result. */
        Table deferConjuncts(List<Expression> deferred) {
            List<Expression> kept = restriction.conjuncts().stream()
                    .filter(conjunct -> !deferred.contains(conjunct))
                    .toList();
            return new Table(
                    table,
                    columns,
                    new RowRestriction(kept, restriction.timeIdentity()),
                    hasHiddenRows || !deferred.isEmpty());
        }

        @Override
        public int getColumnCount() {
            return columns.size();
        }
    }

    /** The output of an operator that runs on workers, on each hash partition of its input. It has no row number. */
    record Exchange(Function<List<Integer>, OperatorColumns> operatorFactory, int columnCount, long estimatedRowCount)
            implements Source {
        static Exchange of(PartitionOperator operator, int columnCount) {
            return new Exchange(
                    columns -> new OperatorColumns(operator, columns),
                    columnCount,
                    operator.getInputs().getFirst().summary().rowCount());
        }

        @Override
        public int getColumnCount() {
            return columnCount;
        }
    }

    /** An operator that computes the columns of an {@link Exchange} that a consumer reads, and their indexes in its output. */
    record OperatorColumns(PartitionOperator operator, List<Integer> columns) {}

    /** Rows that are computed on the gateway, by several threads, each time that they are read. They have no row number. */
    record Streamed(RowProducer producer, int columnCount, long estimatedRowCount) implements Source {
        @Override
        public int getColumnCount() {
            return columnCount;
        }
    }

    @FunctionalInterface
    interface RowProducer {
        /** Passes {@code columns} of every row to {@code consumer}, which is thread-safe. */
        void readRows(List<Integer> columns, Consumer<Batch> consumer);
    }

    /** Rows on the gateway, which can be read repeatedly. A row number follows the columns of the stream. */
    record Local(Supplier<BatchStream> rows, int dataColumnCount, long estimatedRowCount) implements Source {
        static Local of(Batch batch) {
            return new Local(() -> Batches.splitRows(batch), batch.columns().size(), batch.rowCount());
        }

        @Override
        public int getColumnCount() {
            return dataColumnCount + 1;
        }
    }
}
