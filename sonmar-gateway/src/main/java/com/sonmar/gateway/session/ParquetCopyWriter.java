package com.sonmar.gateway.session;

import com.sonmar.archive.parquet.ParquetFileWriter;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.pgwire.Client;
import com.sonmar.pgwire.ResultColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Sends the rows of COPY TO as one Parquet file, a row group at a time. */
final class ParquetCopyWriter {
    /** Small, since it is in no memory budget. */
    private static final long ROW_GROUP_BYTES = 4 << 20;

    private static final int MAX_MESSAGE_BYTES = 64 << 10;

    private final List<DataType> types;
    private final ParquetFileWriter file;
    private final List<Batch> pendingBatches = new ArrayList<>();

    ParquetCopyWriter(List<ResultColumn> columns) {
        types = columns.stream().map(ResultColumn::type).toList();
        file = new ParquetFileWriter(IntStream.range(0, columns.size())
                .mapToObj(index -> new Column(index + 1, columns.get(index).name(), types.get(index), true))
                .toList());
    }

    /** Sends every row of {@code batches} and returns their count. */
    long copyRows(BatchStream batches, Client client) {
        Client.CopyOutput output = client.startCopyOut(CopyOptions.Format.PARQUET, types.size());
        long rowCount = 0;
        long pendingBytes = 0;
        for (Batch batch = batches.readNext(); batch != null; batch = batches.readNext()) {
            if (batch.rowCount() > 0) {
                pendingBatches.add(batch);
                pendingBytes += Batches.getFlatSizeInBytes(batch);
                rowCount += batch.rowCount();
            }
            if (pendingBytes >= ROW_GROUP_BYTES) {
                writeRowGroup();
                sendBytes(file.takeBytes(), output);
                pendingBytes = 0;
            }
        }
        if (!pendingBatches.isEmpty()) {
            writeRowGroup();
        }
        sendBytes(file.finishFile(), output);
        output.finish();
        return rowCount;
    }

    private void writeRowGroup() {
        file.writeRowGroup(Batch.concatenate(types, pendingBatches));
        pendingBatches.clear();
    }

    private static void sendBytes(byte[] bytes, Client.CopyOutput output) {
        for (int start = 0; start < bytes.length; start += MAX_MESSAGE_BYTES) {
            byte[] message = Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + MAX_MESSAGE_BYTES));
            output.writeLine(message, message.length);
        }
    }
}
