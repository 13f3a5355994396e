package com.sonmar.ingest;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.format.InputFormat;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** One write to one table. Plans and expressions have no parameters. */
public sealed interface WriteCommand {
    TableDefinition table();

    /** Rows in an external format. {@code input} is read to its end, unless it is invalid, and is not closed. */
    record Load(TableDefinition table, InputFormat format, InputStream input) implements WriteCommand {}

    /** {@code source} outputs whole rows in the table's types. */
    record Insert(
            TableDefinition table,
            PlanNode source,
            @Nullable ConflictAction onConflict) implements WriteCommand {}

    /** {@code source} outputs the whole new rows, with unchanged primary keys. */
    record Update(TableDefinition table, PlanNode source) implements WriteCommand {}

    /** {@code source} outputs the primary key columns, in the order of {@link TableDefinition#primaryKey}. */
    record Delete(TableDefinition table, PlanNode source) implements WriteCommand {}
}
