package com.sonmar.ingest.mutation;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.append.Part;
import java.util.List;

/** Validated rows of one table that wait for the commit. */
public sealed interface BufferedWrite permits ConditionalWrite, ErasingWrite, UnconditionalWrite {
    TableDefinition getTable();

    /** Returns the parts as they were evaluated. No rows are added after this call. */
    List<Part> getParts();
}
