package com.sonmar.gateway.system;

import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.statement.SessionValue;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The system tables of one gateway. Register all of them before the gateway accepts connections. */
public final class SystemTables {
    private final Map<String, SystemTable<?>> tablesByName = new ConcurrentSkipListMap<>();

    public void register(SystemTable<?> table) {
        if (tablesByName.putIfAbsent(table.getQualifiedName(), table) != null) {
            throw new IllegalArgumentException("system table " + table.getQualifiedName() + " is already registered");
        }
    }

    public Optional<SystemTable<?>> findTable(String qualifiedName) {
        return Optional.ofNullable(tablesByName.get(qualifiedName));
    }

    /** Returns the tables in order of name. */
    public Collection<SystemTable<?>> getTables() {
        return tablesByName.values();
    }

    /**
     * Replaces each read of a system table by its rows, so that the result is again a function of the plan and the cut.
     * A table that {@code plan} reads twice is computed once.
     */
    public PlanNode inlineRows(PlanNode plan, SystemContext context) {
        return Plans.containsNode(plan, node -> findReadTable(node) != null)
                ? inlineRows(plan, _ -> true, context, new HashMap<>())
                : plan;
    }

    private PlanNode inlineRows(
            PlanNode plan,
            IntPredicate isNeeded,
            SystemContext context,
            Map<PlanNode, Function<IntPredicate, PlanNode>> rowsByRead) {
        SystemTable<?> table = findReadTable(plan);
        if (table != null) {
            boolean readsLatest =
                    ((PlanNode.TableFunction) plan).arguments().equals(SessionValue.LATEST_CATALOG_ARGUMENTS);
            return rowsByRead
                    .computeIfAbsent(plan, _ -> table.readRows(readsLatest ? context.toFreshContext() : context))
                    .apply(isNeeded);
        }
        IntPredicate isInputNeeded = switch (plan) {
            case PlanNode.Project project -> column -> readsColumn(project.expressions(), column);
            case PlanNode.Filter filter -> isNeeded.or(column -> readsColumn(List.of(filter.predicate()), column));
            default -> _ -> true;
        };
        return Plans.rewriteNode(
                plan, input -> inlineRows(input, isInputNeeded, context, rowsByRead), UnaryOperator.identity());
    }

    private static boolean readsColumn(List<Expression> expressions, int column) {
        return expressions.stream()
                .anyMatch(expression -> Expressions.anyMatch(
                        expression,
                        node -> node instanceof Expression.ColumnReference reference && reference.index() == column));
    }

    private @Nullable SystemTable<?> findReadTable(PlanNode node) {
        return node instanceof PlanNode.TableFunction function ? tablesByName.get(function.function()) : null;
    }
}
