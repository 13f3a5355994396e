package com.sonmar.ingest.transaction;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.mutation.RowLoad;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a write's rows to a builder, until one of them depends on what its key has. From then on, all are in a {@link RowLoad}. */
final class LoadSink implements Consumer<InputRows> {
    private final TableDefinition table;
    private final PartBuilder builder;
    private final WriteMemoryPool.Reservation memory;
    private @Nullable RowLoad load;

    /** No other write shares {@code builder} if a row can be an update. */
    LoadSink(TableDefinition table, PartBuilder builder, WriteMemoryPool.Reservation memory) {
        this.table = table;
        this.builder = builder;
        this.memory = memory;
    }

    @Override
    public void accept(InputRows rows) {
        if (load == null && (table.isVersioned() || rows.hasUpdates())) {
            RowLoad created = new RowLoad(table, null, memory);
            builder.finish().stream()
                    .map(Part::getChanges)
                    .forEach(changes -> created.addRows(new InputRows(changes.rows(), changes.deletes())));
            load = created;
        }
        if (load == null) {
            builder.add(rows);
        } else {
            load.addRows(rows);
        }
    }

    @Nullable
    RowLoad findLoad() {
        return load;
    }
}
