package com.sonmar.ingest.format;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.functions.time.SqlTimeZone;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Converts an external format to rows in a table's types. A column that the input lacks is NULL. */
public interface RowReader extends AutoCloseable {
    /** Returns the next rows, or null at the end of the input. */
    @Nullable
    InputRows readNext() throws IOException;

    @Override
    default void close() throws IOException {}

    /**
     * Starts reading {@code input}, which the reader does not close.
     *
     * @param reserveMemory called with a byte count before the reader's buffers grow beyond a small fixed size
     */
    static RowReader open(
            InputFormat format, InputStream input, TableDefinition table, String timeZone, LongConsumer reserveMemory)
            throws IOException {
        RowAssembler assembler = new RowAssembler(table, timeZone, reserveMemory);
        InputStream rows = new RowSizeInput(input, assembler::getRowNumber, reserveMemory);
        return switch (format) {
            case InputFormat.JsonLines _ -> new JsonLinesReader(rows, assembler);
            case InputFormat.Csv _ -> new CsvReader(rows, assembler);
            case InputFormat.Copy copy
            when copy.options().isBinary() -> new BinaryCopyReader(rows, copy.columns(), assembler);
            case InputFormat.Copy copy -> new CopyReader(rows, copy, assembler);
            case InputFormat.ArrowStream _ ->
                new ArrowRowReader(input, assembler, SqlTimeZone.of(timeZone), reserveMemory);
        };
    }
}
