package com.sonmar.ingest.mutation;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.PartBuilder;
import java.util.List;

/** Consecutive statements whose rows are stored whatever the table holds. */
public record UnconditionalWrite(TableDefinition table, PartBuilder builder) implements BufferedWrite {
    @Override
    public TableDefinition getTable() {
        return table;
    }

    @Override
    public List<Part> getParts() {
        return builder.finish();
    }
}
