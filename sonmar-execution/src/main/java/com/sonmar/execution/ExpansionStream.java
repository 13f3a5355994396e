package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link PlanNode.Expansion}, which are generated as they are read. */
final class ExpansionStream implements BatchStream {
    private static final long ESTIMATED_ROWS_PER_INPUT_ROW = 10;

    private final List<PlanNode.TableFunction> functions;
    private final Batch input;
    private final List<Batch> arguments;
    private final TableFunctionResolver resolver;
    private final EvaluationContext context;
    /** One for each output column of the functions, at the current input row. */
    private final List<Iterator<?>> columns = new ArrayList<>();

    private int inputRow = -1;
    private long ordinal;

    private ExpansionStream(
            PlanNode.Expansion node, Batch input, TableFunctionResolver resolver, EvaluationContext context) {
        this.input = input;
        this.resolver = resolver;
        this.context = context;
        functions = node.functions();
        arguments = functions.stream()
                .map(function -> new Projection(function.arguments(), context).evaluate(input))
                .toList();
    }

    static PipelineRelation createRelation(
            PlanNode.Expansion node,
            PipelineRelation input,
            PipelineRunner runner,
            TableFunctionResolver resolver,
            EvaluationContext context) {
        SpillBuffer inputRows = new SpillBuffer(runner.getBudget());
        runner.streamRows(input).forEach(inputRows::addRows);
        List<DataType> types = node.getOutputTypes();
        Source.Local source = new Source.Local(
                () -> inputRows.readRows().flatMap(rows -> expandRows(node, rows, resolver, context)),
                types.size(),
                ESTIMATED_ROWS_PER_INPUT_ROW * inputRows.getRowCount());
        return PipelineRelation.of(Pipeline.createLocal(source, types));
    }

    /** Splits {@code rows} until their arguments fit in one vector each. */
    private static BatchStream expandRows(
            PlanNode.Expansion node, Batch rows, TableFunctionResolver resolver, EvaluationContext context) {
        try {
            return new ExpansionStream(node, rows, resolver, context);
        } catch (VectorTooLargeException e) {
            if (rows.rowCount() <= 1) {
                throw e;
            }
            return Batches.splitByRowCount(rows, Math.ceilDiv(rows.rowCount(), 4))
                    .flatMap(part -> expandRows(node, part, resolver, context));
        }
    }

    @Override
    public @Nullable Batch readNext() {
        List<VectorBuilder> builders = functions.stream()
                .flatMap(function -> function.types().stream())
                .map(type -> new VectorBuilder(type, 0))
                .toList();
        VectorBuilder ordinals = new VectorBuilder(DataType.BIGINT, 0);
        int[] inputRows = new int[Batch.TARGET_ROW_COUNT];
        while (ordinals.size() < inputRows.length && advanceToValue()) {
            inputRows[ordinals.size()] = inputRow;
            ordinals.appendLong(++ordinal);
            for (int column = 0; column < builders.size(); column++) {
                Iterator<?> values = columns.get(column);
                builders.get(column).appendObject(values.hasNext() ? values.next() : null);
            }
        }
        if (ordinals.size() == 0) {
            return null;
        }
        List<Vector> vectors = new ArrayList<>();
        input.columns().forEach(column -> vectors.add(column.selectShared(inputRows, ordinals.size())));
        builders.forEach(builder -> vectors.add(builder.build()));
        vectors.add(ordinals.build());
        return new Batch(vectors, ordinals.size());
    }

    private boolean advanceToValue() {
        while (columns.stream().noneMatch(Iterator::hasNext)) {
            if (inputRow + 1 == input.rowCount()) {
                return false;
            }
            Cancellation.checkInterrupted();
            inputRow++;
            ordinal = 0;
            columns.clear();
            for (int index = 0; index < functions.size(); index++) {
                PlanNode.TableFunction function = functions.get(index);
                List<Value> values = new ArrayList<>();
                for (Expression argument : function.arguments()) {
                    values.add(new Value(
                            argument.type(),
                            arguments.get(index).getColumn(values.size()).getObject(inputRow)));
                }
                Source.Local source = TableFunctions.createSource(function, values, resolver, context);
                for (int column = 0; column < function.types().size(); column++) {
                    columns.add(iterateColumn(source.rows().get(), column));
                }
            }
        }
        return true;
    }

    private static Iterator<?> iterateColumn(BatchStream stream, int column) {
        return new Iterator<@Nullable Object>() {
            private @Nullable Batch batch = stream.readNext();
            private int row;

            @Override
            public boolean hasNext() {
                while (batch != null && row == batch.rowCount()) {
                    batch = stream.readNext();
                    row = 0;
                }
                return batch != null;
            }

            @Override
            public @Nullable Object next() {
                return Objects.requireNonNull(batch).getColumn(column).getObject(row++);
            }
        };
    }
}
