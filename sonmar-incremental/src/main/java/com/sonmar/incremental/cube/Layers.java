package com.sonmar.incremental.cube;

import com.sonmar.incremental.rows.RowSelection;
import java.util.List;

/** How a node holds rows: as immutable layers of type {@code L}, whose union is its content. */
interface Layers<L> {
    /** Returns one layer with the content of {@code layers} and {@code changes}. */
    L mergeLayers(List<L> layers, List<RowSelection> changes);

    long getSizeInBytes(L layer);

    boolean isEmpty(L layer);
}
