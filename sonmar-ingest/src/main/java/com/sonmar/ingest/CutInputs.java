package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.RandomCalls;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;

/**
 * What a write reads from its cut, besides the rows that it changes.
 *
 * @param scans those of {@link WriteCommand#listSourceTables}
 * @param usesTime whether it depends on the cut's time, as with {@code now()}
 * @param comparesTime whether it may do more with that time than store it
 */
record CutInputs(List<PlanNode.Scan> scans, boolean usesTime, boolean comparesTime) {
    private static final CutInputs NONE = new CutInputs(List.of(), false, false);

    static CutInputs analyzeCommand(WriteCommand command) {
        if (command instanceof WriteCommand.Load) {
            return NONE;
        }
        PlanNode source = StatementRows.getSource(command);
        ConflictAction action = command instanceof WriteCommand.Insert insert ? insert.onConflict() : null;
        if (action == null && CutEvaluator.isConstant(source)) {
            return NONE;
        }
        List<Expression> outputs = new ArrayList<>();
        PlanNode node = source;
        while (node instanceof PlanNode.Project project) {
            outputs.addAll(project.expressions());
            node = project.input();
        }
        boolean hasTimeCondition = false;
        if (node instanceof PlanNode.Values) {
            outputs.addAll(Plans.getExpressions(node));
        } else {
            hasTimeCondition = Plans.containsNode(
                    node, input -> Plans.getExpressions(input).stream().anyMatch(CutInputs::dependsOnTime));
        }
        if (action instanceof ConflictAction.DoUpdate update) {
            outputs.addAll(update.newRow());
            hasTimeCondition |= update.condition() instanceof Expression condition && dependsOnTime(condition);
        }
        outputs.removeIf(output -> !dependsOnTime(output));
        List<PlanNode.Scan> scans = Plans.listScans(source);
        return new CutInputs(
                command instanceof WriteCommand.Insert ? scans : scans.subList(1, scans.size()),
                hasTimeCondition || !outputs.isEmpty(),
                hasTimeCondition || outputs.stream().anyMatch(CutInputs::readsColumns));
    }

    boolean isEmpty() {
        return scans.isEmpty() && !usesTime;
    }

    /** Returns whether the cut can determine more of the write than a stored timestamp. */
    boolean affectsRowSelection() {
        return !scans.isEmpty() || comparesTime;
    }

    /** A retry is planned with its first attempt's tables, which others may have replaced under their names. */
    boolean readsTable(TableDefinition table) {
        return scans.stream()
                .anyMatch(scan ->
                        scan.table().id() == table.id() || scan.table().name().equals(table.name()));
    }

    private static boolean dependsOnTime(Expression expression) {
        return FunctionResolver.dependsOnStatement(expression)
                && Expressions.anyMatch(
                        expression,
                        node -> FunctionResolver.dependsOnStatement(node)
                                && !FunctionResolver.isVolatile(node)
                                && !RandomCalls.containsCall(node)
                                && !readsColumns(node));
    }

    private static boolean readsColumns(Expression expression) {
        return !Expressions.getReferencedColumns(expression).isEmpty();
    }
}
