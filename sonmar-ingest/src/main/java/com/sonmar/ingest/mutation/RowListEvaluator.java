package com.sonmar.ingest.mutation;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.Casts;
import com.sonmar.functions.scalar.Kernel;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates VALUES lists. Most values are casts of literals or parameters, whose kernels it keeps for the following rows
 * and statements. Not thread-safe.
 */
public final class RowListEvaluator {
    private final Map<Conversion, Kernel> kernels = new HashMap<>();

    private record Conversion(DataType source, DataType target, CastContext context, String timeZone) {}

    /** Outputs the rows in batches of bounded size. Calls {@code cutContext} only if a value depends on the cut. */
    void evaluateRows(
            PlanNode.Values values, String timeZone, Supplier<EvaluationContext> cutContext, Consumer<Batch> output) {
        EvaluationContext constantContext = EvaluationContext.withoutCut(timeZone);
        List<List<Expression>> rows = values.rows();
        VectorBuilder[] builders = new VectorBuilder[values.types().size()];
        int maxRowCount = (int) (SizePartitioner.MAX_BATCH_BYTES / Long.BYTES / Math.max(builders.length, 1));
        for (int start = 0, end = 0; start < rows.size(); start = end) {
            int expectedRowCount = Math.min(rows.size() - start, maxRowCount);
            Arrays.setAll(builders, column -> new VectorBuilder(values.types().get(column), expectedRowCount));
            for (long byteCount = 0;
                    end < start + expectedRowCount && byteCount < SizePartitioner.MAX_BATCH_BYTES;
                    end++) {
                for (int column = 0; column < builders.length; column++) {
                    Object value = evaluateValue(rows.get(end).get(column), constantContext, cutContext);
                    builders[column].appendObject(value);
                    byteCount += value instanceof ByteString string ? string.bytes().length : 0;
                }
            }
            output.accept(
                    new Batch(Arrays.stream(builders).map(VectorBuilder::build).toList(), end - start));
        }
    }

    private @Nullable Object evaluateValue(
            Expression expression, EvaluationContext constantContext, Supplier<EvaluationContext> cutContext) {
        if (expression instanceof Expression.Constant(Value value)) {
            return value.object();
        }
        if (!(expression instanceof Expression.Cast cast)
                || (Casts.parsesDateTime(cast.operand().type(), cast.type())
                        && FunctionResolver.dependsOnStatement(cast))) {
            return ConstantFolder.evaluate(
                            expression,
                            FunctionResolver.dependsOnStatement(expression) ? cutContext.get() : constantContext)
                    .object();
        }
        Object operand = evaluateValue(cast.operand(), constantContext, cutContext);
        TypeKind sourceKind = cast.operand().type().kind();
        if (operand == null
                || (cast.type().kind() == TypeKind.TEXT
                        && (sourceKind == TypeKind.VARCHAR || sourceKind == TypeKind.UNKNOWN))) {
            return operand;
        }
        Kernel kernel = kernels.computeIfAbsent(
                new Conversion(cast.operand().type(), cast.type(), cast.context(), constantContext.timeZone()),
                key -> Casts.createKernel(key.source(), key.target(), key.context(), constantContext));

        VectorBuilder argument = new VectorBuilder(cast.operand().type(), 1);
        argument.appendObject(operand);
        return kernel.apply(new Vector[] {argument.build()}, 1).getObject(0);
    }
}
