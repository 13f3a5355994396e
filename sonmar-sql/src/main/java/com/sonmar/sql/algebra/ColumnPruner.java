package com.sonmar.sql.algebra;

import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import java.util.List;
import java.util.Set;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.sql2rel.RelFieldTrimmer;
import org.apache.calcite.tools.RelBuilder;
import org.apache.calcite.util.ImmutableBitSet;
import org.apache.calcite.util.mapping.Mapping;
import org.apache.calcite.util.mapping.Mappings;

/** Extends Calcite's column pruning to our operators. It is public because Calcite calls it by reflection. */
public final class ColumnPruner extends RelFieldTrimmer {
    ColumnPruner(RelBuilder builder) {
        super(null, builder);
    }

    public TrimResult trimFields(LeafRel leaf, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
        int columnCount = leaf.getRowType().getFieldCount();
        if (!(leaf.getPlan() instanceof PlanNode.Scan scan)) {
            return result(leaf, Mappings.createIdentity(columnCount));
        }
        List<Integer> columns =
                usedColumns.asList().stream().map(scan.columns()::get).toList();
        return result(
                new LeafRel(leaf.getCluster(), new PlanNode.Scan(scan.table(), columns)),
                createMapping(usedColumns, columnCount));
    }

    public TrimResult trimFields(BarrierRel barrier, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
        List<SortKey> keys = barrier.getOperation() instanceof BarrierRel.Sort sort ? sort.keys() : List.of();
        ImmutableBitSet.Builder inputColumns = usedColumns.rebuild();
        keys.forEach(key -> inputColumns.set(key.column()));
        TrimResult input = dispatchTrimFields(barrier.getInput(), inputColumns.build(), extraFields);
        Mapping mapping = input.right;
        BarrierRel.Operation operation = keys.isEmpty()
                ? barrier.getOperation()
                : new BarrierRel.Sort(keys.stream()
                        .map(key -> new SortKey(mapping.getTarget(key.column()), key.descending(), key.nullsFirst()))
                        .toList());
        return result(new BarrierRel(input.left, operation), mapping);
    }

    /** Skips the query for collations, which no operator here has, and which would compile metadata handlers. */
    @Override
    protected TrimResult trimChild(
            RelNode parent, RelNode input, ImmutableBitSet usedColumns, Set<RelDataTypeField> extraFields) {
        return dispatchTrimFields(input, usedColumns, extraFields);
    }
}
