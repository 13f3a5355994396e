package com.sonmar.incremental.cube;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.feed.Version;
import com.sonmar.incremental.rows.RowSelection;
import com.sonmar.incremental.rows.TimeRows;
import com.sonmar.incremental.time.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Layers that hold {@code columns} of the rows in {@code slice}. */
record RowLayers(TableDefinition table, List<Integer> columns, Slice slice) implements Layers<List<TimeRows>> {
    /** Returns a node whose base is complete when {@code scan} has read the rows at {@code version}. */
    SliceNode<List<TimeRows>> loadNode(Version version, Function<Version, List<TimeRows>> scan) {
        return new SliceNode<>(
                slice,
                this,
                version,
                CompletableFuture.supplyAsync(() -> scan.apply(version), Thread::startVirtualThread));
    }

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
