package com.sonmar.incremental.cube;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;

/** Layers that hold {@code columns} of the rows in {@code slice}. */
record RowLayers(TableDefinition table, List<Integer> columns, Slice slice) implements Layers<List<TimeRows>> {
    @Override
    public List<TimeRows> mergeLayers(List<List<TimeRows>> layers, List<RowSelection> changes) {
        List<RowSelection> selections = new ArrayList<>();
        layers.forEach(layer -> layer.forEach(rows -> rows.selectRows(slice, null, selections)));
        selections.addAll(changes);
        return TimeRows.combine(table, selections).stream()
                .map(rows -> rows.detach(table, columns))
                .toList();
    }

    @Override
    public long getSizeInBytes(List<TimeRows> layer) {
        return layer.stream().mapToLong(TimeRows::getSizeInBytes).sum();
    }

    @Override
    public boolean isEmpty(List<TimeRows> layer) {
        return layer.isEmpty();
    }
}
