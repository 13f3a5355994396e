package com.sonmar.ingest.mutation;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.ingest.mutation.PlanEqualities.Equality;
import com.sonmar.ingest.mutation.PlanEqualities.Input;
import com.sonmar.ingest.mutation.PlanEqualities.Relation;
import com.sonmar.ingest.mutation.PlanEqualities.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a write's evaluation on new versions of some target rows. The table's other scans read them only if equalities on the whole
 * primary key prove for every scan that a row affects no other key's result, which gives a serial order. Otherwise all stay at the cut.
 */
public final class ReplayPlanner {
    private final TableDefinition table;
    private final List<RowKey> keys;
    private final List<RowReference> rows;
    private final EvaluationContext context;

    /** Whether {@link #rewriteNode} has left a scan of the table at the cut. */
    private boolean hasSharedScan;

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
        Relation root = PlanEqualities.analyzePlan(source, table, context);
        Relation target = root;
        while (!target.inputs().isEmpty()) {
            target = target.inputs().getFirst().relation();
        }
        KeyTerms terms = KeyTerms.createForKey(getKeyTerms(target, (PlanNode.Scan) target.node()))
                .addEqualTerms(root.equalities());
        return rewriteAllScans(root, terms, true) instanceof PlanNode serial
                ? serial
                : TargetScan.findScan(recheckLimitedRows(root, terms, countScans(source) - 1))
                        .replaceScan(rows);
    }

    /** Returns an INSERT's source, whose output is valid for {@code keys}. It equals {@code source} if no scan reads {@code rows}. */
    PlanNode planProposedRows(PlanNode source) {
        Relation root = PlanEqualities.analyzePlan(source, table, context);
        List<Term> key = table.primaryKey().stream().map(root.outputs()::get).toList();
        return rewriteAllScans(root, KeyTerms.createForKey(key), false) instanceof PlanNode serial ? serial : source;
    }

    /** Returns null if a scan must stay at the cut. */
    private @Nullable PlanNode rewriteAllScans(Relation root, KeyTerms terms, boolean omitsOtherKeys) {
        PlanNode rewritten = rewriteNode(root, terms, omitsOtherKeys);
        return hasSharedScan ? null : rewritten;
    }

    /**
     * Drops the rows that no longer satisfy the conditions below a limit that selects the target's rows, so that two sessions do not
     * claim one job. The limit must contain all {@code scanCount} other scans of the table. Its values stay at the cut.
     */
    private PlanNode recheckLimitedRows(Relation relation, KeyTerms terms, long scanCount) {
        if (findPartitionTerms(relation) == null) {
            Iterator<Input> inputs = relation.inputs().iterator();
            return Plans.rewriteInputs(
                    relation.node(), _ -> recheckLimitedRows(inputs.next().relation(), terms, scanCount));
        }
        List<Term> rowKey = findRowKey(relation);
        if (!(relation.node() instanceof PlanNode.Limit)
                || rowKey == null
                || !terms.containsKey(rowKey)
                || !relation.outputs().containsAll(rowKey)
                || countScans(relation.node()) < scanCount) {
            return relation.node();
        }
        Relation selection = relation.inputs().getFirst().relation();
        while (selection.node() instanceof PlanNode.Project || selection.node() instanceof PlanNode.Sort) {
            selection = selection.inputs().getFirst().relation();
        }
        if (streamFirstInputs(selection).anyMatch(input -> findPartitionTerms(input) != null)) {
            return relation.node();
        }
        // A condition with a subquery on the table would compare the new row with its own version at the cut.
        while (countScans(selection.node()) > 1) {
            selection = selection.inputs().getFirst().relation();
        }
        return joinOnKey(
                JoinType.SEMI,
                relation.node(),
                getKeyIndexes(relation, rowKey),
                TargetScan.findScan(selection.node()).replaceScan(rows),
                getKeyIndexes(selection, rowKey));
    }

    /** If {@code omitsOtherKeys}, the first leaf outputs only {@code rows}. */
    private PlanNode rewriteNode(Relation relation, KeyTerms parentTerms, boolean omitsOtherKeys) {
        KeyTerms terms = parentTerms.addEqualTerms(relation.equalities());
        List<Term> rowKey = findRowKey(relation);
        if (relation.node() instanceof PlanNode.Scan scan) {
            if (omitsOtherKeys) {
                return TargetScan.createLeaf(scan, rows);
            }
            if (rowKey != null && terms.containsKey(rowKey)) {
                return TargetScan.overlayRows(scan, keys, rows);
            }
            hasSharedScan |= scan.table().id() == table.id();
            return scan;
        }
        List<Term> partition = findPartitionTerms(relation);
        if (partition == null) {
            return rewriteInputs(relation, terms, omitsOtherKeys);
        }
        // Each input row affects the output of its whole partition.
        KeyTerms inputTerms = terms.retainTerms(term -> relation.isInvariant(term) || partition.contains(term))
                .addEqualTerms(relation.equalities());
        if (rowKey == null
                || !terms.containsKey(rowKey)
                || inputTerms.containsKey(rowKey)
                || !relation.outputs().containsAll(rowKey)
                || !streamFirstInputs(relation).allMatch(input -> combinesOnlyKeys(input, rowKey))) {
            return rewriteInputs(relation, inputTerms, false);
        }
        return joinSharedResults(
                rewriteNode(relation.inputs().getFirst().relation(), terms, true),
                relation.node(),
                getKeyIndexes(relation, rowKey));
    }

    /** Returns whether no column but {@code rowKey} affects the rows, the order and the window values of this one operator. */
    private static boolean combinesOnlyKeys(Relation relation, List<Term> rowKey) {
        IntPredicate isKey = column -> rowKey.contains(relation.outputs().get(column));
        IntStream columns = Plans.getExpressions(relation.node()).stream()
                .flatMapToInt(expression -> Expressions.getReferencedColumns(expression).stream());
        return switch (relation.node()) {
            case PlanNode.Scan _, PlanNode.Project _, PlanNode.Limit _ -> true;
            case PlanNode.Join join -> join.joinType() == JoinType.SINGLE;
            case PlanNode.Apply apply -> apply.joinType() == JoinType.SINGLE;
            case PlanNode.Filter _ -> columns.allMatch(isKey);
            case PlanNode.Sort sort ->
                sort.keys().stream().mapToInt(SortKey::column).allMatch(isKey);
            case PlanNode.Window window ->
                IntStream.concat(columns, window.getSortKeys().stream().mapToInt(SortKey::column))
                        .allMatch(isKey);
            default -> false;
        };
    }

    /** Returns {@code relation} and the operators down to its first leaf. */
    private static Stream<Relation> streamFirstInputs(Relation relation) {
        return Stream.concat(
                Stream.of(relation),
                relation.inputs().stream().limit(1).flatMap(input -> streamFirstInputs(input.relation())));
    }

    private long countScans(PlanNode plan) {
        return plan instanceof PlanNode.Scan scan && scan.table().id() == table.id()
                ? 1
                : Plans.getInputs(plan).stream().mapToLong(this::countScans).sum();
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
     * {@code shared}, a window or a limit at the cut, selects the rows and gives the window's values. Both must depend only on keys,
     * so that they also hold for {@code changed}, its input for the new versions, which gives the other columns.
     */
    private static PlanNode joinSharedResults(PlanNode changed, PlanNode shared, List<Integer> keyIndexes) {
        int width = changed.getOutputTypes().size();
        PlanNode joined = joinOnKey(JoinType.INNER, changed, keyIndexes, shared, keyIndexes);
        List<Expression> outputs = new ArrayList<>(Plans.getColumns(joined));
        outputs.subList(width, 2 * width).clear();
        return new PlanNode.Project(joined, outputs);
    }

    private static PlanNode joinOnKey(
            JoinType joinType, PlanNode left, List<Integer> leftIndexes, PlanNode right, List<Integer> rightIndexes) {
        int width = left.getOutputTypes().size();
        List<Expression> columns = Plans.getColumns(new PlanNode.Join(JoinType.INNER, left, right, Expressions.TRUE));
        Expression condition = Expressions.and(IntStream.range(0, leftIndexes.size())
                .mapToObj(index -> Expressions.compare(
                        "=", columns.get(leftIndexes.get(index)), columns.get(width + rightIndexes.get(index))))
                .toList());
        return new PlanNode.Join(joinType, left, right, condition);
    }

    private static List<Integer> getKeyIndexes(Relation relation, List<Term> rowKey) {
        return rowKey.stream().map(relation.outputs()::indexOf).toList();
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

    public static boolean repeatsRows(JoinType joinType) {
        return joinType.outputsPairs() && joinType != JoinType.SINGLE;
    }

    private List<Term> getKeyTerms(Relation relation, PlanNode.Scan scan) {
        return table.primaryKey().stream()
                .map(column -> relation.outputs().get(scan.columns().indexOf(column)))
                .toList();
    }
}
