package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.PlanEqualities.Equality;
import com.sonmar.ingest.PlanEqualities.Input;
import com.sonmar.ingest.PlanEqualities.Relation;
import com.sonmar.ingest.PlanEqualities.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a write's evaluation on new versions of some target rows. A scan reads a new version only if equalities on the whole primary
 * key prove that it affects no other target key's result. Everything else stays at the statement's cut.
 */
final class ReplayPlanner {
    private final TableDefinition table;
    private final List<RowKey> keys;
    private final List<RowReference> rows;
    private final EvaluationContext context;

    /** For each primary key column, the terms that equal it in every row that affects a target key's result. */
    private record KeyTerms(List<Set<Term>> termsByColumn) {
        static KeyTerms createForKey(List<Term> key) {
            return new KeyTerms(key.stream().map(Set::of).toList());
        }

        boolean containsKey(List<Term> key) {
            return IntStream.range(0, key.size())
                    .allMatch(index -> termsByColumn.get(index).contains(key.get(index)));
        }

        KeyTerms retainTerms(Predicate<Term> predicate) {
            return new KeyTerms(termsByColumn.stream()
                    .map(terms -> terms.stream().filter(predicate).collect(Collectors.toSet()))
                    .toList());
        }

        KeyTerms addEqualTerms(List<Equality> equalities) {
            return new KeyTerms(termsByColumn.stream()
                    .map(terms -> computeClosure(terms, equalities))
                    .toList());
        }

        private static Set<Term> computeClosure(Set<Term> terms, List<Equality> equalities) {
            Set<Term> closure = new HashSet<>(terms);
            for (int previousSize = 0; closure.size() > previousSize; ) {
                previousSize = closure.size();
                for (Equality equality : equalities) {
                    if (closure.contains(equality.left()) || closure.contains(equality.right())) {
                        closure.addAll(List.of(equality.left(), equality.right()));
                    }
                }
            }
            return closure;
        }
    }

    /** {@code rows} has the new versions of those {@code keys} that are not deleted. */
    ReplayPlanner(TableDefinition table, List<RowKey> keys, List<RowReference> rows, EvaluationContext context) {
        this.table = table;
        this.keys = keys;
        this.rows = rows;
        this.context = context;
    }

    /** Returns an UPDATE's or DELETE's plan whose target has only {@code rows}. */
    PlanNode planChanges(PlanNode source) {
        Relation root = PlanEqualities.analyzePlan(source, context);
        Relation target = root;
        while (!target.inputs().isEmpty()) {
            target = target.inputs().getFirst().relation();
        }
        return rewriteNode(root, KeyTerms.createForKey(getKeyTerms(target, (PlanNode.Scan) target.node())), true);
    }

    /** Returns an INSERT's source, whose output is valid for {@code keys}. It equals {@code source} if no scan reads {@code rows}. */
    PlanNode planProposedRows(PlanNode source) {
        Relation root = PlanEqualities.analyzePlan(source, context);
        List<Term> key = table.primaryKey().stream().map(root.outputs()::get).toList();
        return rewriteNode(root, KeyTerms.createForKey(key), false);
    }

    /** If {@code omitsOtherKeys}, the first leaf outputs only {@code rows}. */
    private PlanNode rewriteNode(Relation relation, KeyTerms parentTerms, boolean omitsOtherKeys) {
        KeyTerms terms = parentTerms.addEqualTerms(relation.equalities());
        List<Term> rowKey = findRowKey(relation);
        if (relation.node() instanceof PlanNode.Scan scan) {
            if (omitsOtherKeys) {
                return TargetScan.createLeaf(scan, rows);
            }
            return rowKey != null && terms.containsKey(rowKey) ? TargetScan.overlayRows(scan, keys, rows) : scan;
        }
        List<Term> partition = findPartitionTerms(relation);
        if (partition == null) {
            return rewriteInputs(relation, terms, omitsOtherKeys);
        }
        // Each input row affects the output of its whole partition.
        KeyTerms inputTerms = terms.retainTerms(term -> relation.isInvariant(term) || partition.contains(term))
                .addEqualTerms(relation.equalities());
        PlanNode shared = rewriteInputs(relation, inputTerms, false);
        if (rowKey == null
                || !terms.containsKey(rowKey)
                || inputTerms.containsKey(rowKey)
                || !relation.outputs().containsAll(rowKey)) {
            return shared;
        }
        return joinSharedResults(
                rewriteNode(relation.inputs().getFirst().relation(), terms, true),
                shared,
                rowKey.stream().map(relation.outputs()::indexOf).toList());
    }

    private PlanNode rewriteInputs(Relation relation, KeyTerms terms, boolean omitsOtherKeys) {
        List<PlanNode> inputs = new ArrayList<>();
        for (Input input : relation.inputs()) {
            inputs.add(rewriteNode(
                    input.relation(), terms.addEqualTerms(input.equalities()), omitsOtherKeys && inputs.isEmpty()));
        }
        Iterator<PlanNode> remaining = inputs.iterator();
        return Plans.rewriteInputs(relation.node(), _ -> remaining.next());
    }

    /**
     * {@code shared}, a window or a limit at the cut, selects the rows and gives the window's values. The columns that it only passes
     * on, and the conditions below it, come from {@code changed}, its input for the new versions.
     */
    private static PlanNode joinSharedResults(PlanNode changed, PlanNode shared, List<Integer> keyIndexes) {
        int width = changed.getOutputTypes().size();
        List<Expression> columns =
                Plans.getColumns(new PlanNode.Join(JoinType.INNER, changed, shared, Expressions.TRUE));
        Expression condition = Expressions.and(keyIndexes.stream()
                .map(index -> Expressions.compare("=", columns.get(index), columns.get(width + index)))
                .toList());
        List<Expression> outputs = new ArrayList<>(columns);
        outputs.subList(width, 2 * width).clear();
        return new PlanNode.Project(new PlanNode.Join(JoinType.INNER, changed, shared, condition), outputs);
    }

    /** Returns the terms by which {@code relation} partitions the rows that it combines, or null if it combines none. */
    private static @Nullable List<Term> findPartitionTerms(Relation relation) {
        return switch (relation.node()) {
            case PlanNode.Aggregate aggregate ->
                relation.outputs().subList(0, aggregate.groupKeys().size());
            case PlanNode.Window window ->
                window.partitionColumns().stream().map(relation.outputs()::get).toList();
            case PlanNode.Limit _, PlanNode.Recursion _ -> List.of();
            default -> null;
        };
    }

    /** Returns the primary key of the first leaf, if that can read {@code rows} and {@code relation} neither repeats nor merges them. */
    private @Nullable List<Term> findRowKey(Relation relation) {
        if (relation.node() instanceof PlanNode.Scan scan) {
            return scan.table().id() == table.id()
                            && scan.columns().containsAll(table.primaryKey())
                            && TargetScan.canGatherColumns(scan, rows)
                    ? getKeyTerms(relation, scan)
                    : null;
        }
        boolean preservesKey = switch (relation.node()) {
            case PlanNode.Filter _, PlanNode.Project _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.Window _ -> true;
            case PlanNode.Join join -> !repeatsRows(join.joinType());
            case PlanNode.Apply apply -> !repeatsRows(apply.joinType());
            default -> false;
        };
        return preservesKey ? findRowKey(relation.inputs().getFirst().relation()) : null;
    }

    private static boolean repeatsRows(JoinType joinType) {
        return joinType.outputsPairs() && joinType != JoinType.SINGLE;
    }

    private List<Term> getKeyTerms(Relation relation, PlanNode.Scan scan) {
        return table.primaryKey().stream()
                .map(column -> relation.outputs().get(scan.columns().indexOf(column)))
                .toList();
    }
}
