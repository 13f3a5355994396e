package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.VectorTooLargeException;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.join.BroadcastJoin;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of a join's build side that may be far longer than its rows. As further columns of that side they count toward its size,
 * and so make the join spill.
 */
final class ComputedBuildKeys {
    private final Expression condition;
    private final List<DataType> buildTypes;
    private final int firstBuildColumn;

    /** They read the build side alone. */
    private final List<Expression> keys;

    ComputedBuildKeys(Expression condition, int leftColumnCount, List<DataType> buildTypes, boolean buildsLeft) {
        this.condition = condition;
        this.buildTypes = buildTypes;
        firstBuildColumn = buildsLeft ? 0 : leftColumnCount;
        keys = BroadcastJoin.findKeys(condition, leftColumnCount).stream()
                .map(buildsLeft ? Comparison::left : Comparison::right)
                .filter(key -> Projection.canOutgrowInput(key) && !FunctionResolver.isVolatile(key))
                .distinct()
                .toList();
    }

    /** Returns whether the keys of {@code build} exceed its size by more than {@code maxGrowthBytes}. */
    boolean outgrowRows(Batch build, long maxGrowthBytes, EvaluationContext context) {
        if (keys.isEmpty()) {
            return false;
        }
        Projection projection = new Projection(keys, context);
        long remainingBytes = maxGrowthBytes + build.getSizeInBytes();
        try (BatchStream batches = Batches.splitRows(build)) {
            for (Batch rows = batches.readNext(); rows != null && remainingBytes >= 0; rows = batches.readNext()) {
                remainingBytes -= projection.evaluate(rows).getSizeInBytes();
            }
        } catch (VectorTooLargeException _) {
            return true;
        } catch (SonmarException _) {
            // The join reports the error, unless it needs no keys.
            Cancellation.checkInterrupted();
        }
        return remainingBytes < 0;
    }

    /** Returns the rows of {@code build} in their order, each followed by its keys. */
    PipelineRelation appendKeys(Batch build) {
        return PipelineRelation.of(build, buildTypes)
                .mapBranches(branch -> branch.withOutputs(Lists.concatenate(branch.outputs(), keys)));
    }

    /** Returns the join's condition over the columns of {@link #appendKeys}. */
    Expression rewriteCondition() {
        List<Expression> operands = Plans.rewriteAll(keys, key -> ColumnMapping.shiftColumns(key, firstBuildColumn));
        List<Expression> references = ColumnMapping.createReferences(ColumnMapping.getTypes(keys), getFirstKeyColumn());
        return Expressions.and(Plans.rewriteAll(
                Expressions.splitConjuncts(condition),
                conjunct -> Comparison.match(conjunct, operands::contains) == null
                        ? skipKeyColumns(conjunct)
                        : Expressions.withChildren(
                                conjunct,
                                Plans.rewriteAll(
                                        Expressions.getChildren(conjunct),
                                        operand -> operands.contains(operand)
                                                ? references.get(operands.indexOf(operand))
                                                : skipKeyColumns(operand)))));
    }

    /** Removes the keys from the join's result. A semi or anti join has only the columns of its left side. */
    PipelineRelation removeKeys(PipelineRelation joined) {
        if (joined.getTypes().size() <= getFirstKeyColumn()) {
            return joined;
        }
        return joined.mapBranches(branch -> {
            List<Expression> outputs = new ArrayList<>(branch.outputs());
            outputs.subList(getFirstKeyColumn(), getFirstKeyColumn() + keys.size())
                    .clear();
            return branch.withOutputs(outputs);
        });
    }

    private Expression skipKeyColumns(Expression expression) {
        return Expressions.remapColumns(
                expression, column -> column < getFirstKeyColumn() ? column : column + keys.size());
    }

    private int getFirstKeyColumn() {
        return firstBuildColumn + buildTypes.size();
    }
}
