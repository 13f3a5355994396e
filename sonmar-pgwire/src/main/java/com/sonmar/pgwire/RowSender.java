package com.sonmar.pgwire;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.BinaryFormat;
import com.sonmar.functions.format.ByteOutput;
import com.sonmar.functions.format.TextFormat;
import java.util.List;
import java.util.function.LongFunction;

/** Encodes a result set as DataRow messages, straight from its vectors into the connection's buffer. */
final class RowSender implements AutoCloseable {
    private static final Batch EMPTY_BATCH = new Batch(List.of(), 0);

    private final LongFunction<String> tagFormatter;
    private final TextFormat textFormat;
    private final DataType[] types;
    private final boolean[] binaryFlags;
    private BatchStream batches;
    private Batch batch = EMPTY_BATCH;
    private int nextRow;
    private boolean closed;

    RowSender(StatementResult.Rows rows, Formats formats, String timeZone) {
        tagFormatter = rows.tagFormatter();
        batches = rows.batches();
        textFormat = new TextFormat(timeZone);
        types = rows.columns().stream().map(ResultColumn::type).toArray(DataType[]::new);
        binaryFlags = new boolean[types.length];
        for (int column = 0; column < types.length; column++) {
            binaryFlags[column] = formats.isBinary(column);
        }
    }

    /** Throws if a column's type has no encoding in its format. */
    void checkFormats() {
        for (int column = 0; column < types.length; column++) {
            if (binaryFlags[column]) {
                BinaryFormat.checkWritable(types[column]);
            }
        }
    }

    /** Sends up to {@code maxRows} rows, then PortalSuspended or, only after the stream's clean end, CommandComplete. */
    void sendRows(MessageWriter writer, ConnectionCanceler cancellation, long maxRows) {
        long rowCount = 0;
        while (!closed) {
            if (rowCount == maxRows) {
                writer.writeEmptyMessage('s');
                return;
            }
            if (nextRow < batch.rowCount()) {
                writeRow(writer, nextRow++);
                rowCount++;
            } else {
                cancellation.throwIfCanceled();
                readBatch();
            }
        }
        writer.writeCommandComplete(tagFormatter.apply(rowCount));
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            batch = EMPTY_BATCH;
            batches.close();
            // The stream may retain its plan and parameters.
            batches = BatchStream.of(List.of());
        }
    }

    private void readBatch() {
        Batch next = batches.readNext();
        if (next == null) {
            close();
        } else {
            batch = next;
            nextRow = 0;
        }
    }

    private void writeRow(MessageWriter writer, int row) {
        ByteOutput output = writer.startMessage('D');
        output.writeShort(types.length);
        for (int column = 0; column < types.length; column++) {
            Vector vector = batch.getColumn(column);
            int lengthIndex = output.size();
            output.writeInt(-1);
            if (!vector.isNull(row)) {
                if (binaryFlags[column]) {
                    BinaryFormat.write(types[column], vector, row, output);
                } else {
                    textFormat.write(types[column], vector, row, output);
                }
                output.setInt(lengthIndex, output.size() - lengthIndex - Integer.BYTES);
            }
        }
        writer.endMessage();
    }
}
