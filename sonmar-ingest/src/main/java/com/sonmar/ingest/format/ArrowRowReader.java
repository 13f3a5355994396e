package com.sonmar.ingest.format;

import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.time.SqlTimeZone;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.apache.arrow.memory.AllocationListener;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.message.MessageChannelReader;
import org.apache.arrow.vector.ipc.message.MessageResult;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads an uncompressed Arrow IPC stream, whose fields are matched to columns by name. */
final class ArrowRowReader implements RowReader {
    private static final Logger LOG = LoggerFactory.getLogger(ArrowRowReader.class);
    private static final int CONTINUATION_MARKER = -1;
    private static final int PREFIX_BYTES = 8;
    private static final int MAX_METADATA_BYTES = 16 << 20;

    private static final int MAX_UNRESERVED_METADATA_BYTES = 16 << 10;
    /** A message's metadata, and the fields and strings that are parsed from it. */
    private static final long HEAP_BYTES_PER_METADATA_BYTE = 6;

    private final LongConsumer reserveMemory;
    private final BufferedInputStream input;
    private final RowAssembler assembler;
    private final ArrowConverters converters;
    private final BufferAllocator allocator;
    private final ArrowStreamReader reader;
    private int[] fields = {};
    private IntConsumer[] fieldConverters = {};
    private int batchRowCount;
    private int nextRow;
    private long reservedBytes;
    private int coveredMetadataBytes = MAX_UNRESERVED_METADATA_BYTES;

    ArrowRowReader(InputStream input, RowAssembler assembler, SqlTimeZone timeZone, LongConsumer reserveMemory) {
        this.input = new BufferedInputStream(input);
        this.assembler = assembler;
        this.reserveMemory = reserveMemory;
        this.converters = new ArrowConverters(assembler, timeZone);
        AllocationListener listener = new AllocationListener() {
            @Override
            public void onPreAllocation(long size) {
                reservePeak(size);
            }
        };
        this.allocator = new RootAllocator(listener, Long.MAX_VALUE);
        MessageChannelReader messages =
                new MessageChannelReader(new ReadChannel(Channels.newChannel(this.input)), allocator) {
                    @Override
                    public MessageResult readNext() throws IOException {
                        checkNextMessage();
                        return super.readNext();
                    }
                };
        this.reader = new ArrowStreamReader(messages, allocator);
    }

    @Override
    public @Nullable InputRows readNext() {
        try {
            return readRows();
        } catch (SonmarException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            // Arrow reports malformed messages with many exception types.
            throw new SonmarException(
                    SqlState.INVALID_BINARY_REPRESENTATION,
                    "the Arrow IPC stream is truncated, malformed or compressed: " + e,
                    e);
        }
    }

    @Override
    public void close() throws IOException {
        reader.close(false);
        try {
            allocator.close();
        } catch (IllegalStateException e) {
            LOG.warn("Arrow did not release the buffers of a malformed stream", e);
        }
    }

    private void reservePeak(long size) {
        long peakBytes = Math.addExact(allocator.getAllocatedMemory(), size);
        if (peakBytes > reservedBytes) {
            reserveMemory.accept(peakBytes - reservedBytes);
            reservedBytes = peakBytes;
        }
    }

    /** Checks the length prefix, which Arrow's reader would allocate unchecked or, if truncated, take for the end. */
    private void checkNextMessage() throws IOException {
        input.mark(PREFIX_BYTES + 1);
        ByteBuffer prefix = ByteBuffer.wrap(input.readNBytes(PREFIX_BYTES + 1)).order(ByteOrder.LITTLE_ENDIAN);
        input.reset();
        if (!prefix.hasRemaining()) {
            return;
        }
        int length = prefix.limit() >= PREFIX_BYTES && prefix.getInt() == CONTINUATION_MARKER ? prefix.getInt() : -1;
        if (length < 0 || length > MAX_METADATA_BYTES) {
            throw SqlState.INVALID_BINARY_REPRESENTATION.toException(
                    "expected a message of an Arrow IPC stream; the Arrow file format (Feather) is not supported");
        }
        if (length == 0 && prefix.hasRemaining()) {
            throw SqlState.INVALID_BINARY_REPRESENTATION.toException("data follows the end of the Arrow IPC stream");
        }
        if (length > coveredMetadataBytes) {
            reserveMemory.accept(HEAP_BYTES_PER_METADATA_BYTE * (length - coveredMetadataBytes));
            coveredMetadataBytes = length;
        }
    }

    private @Nullable InputRows readRows() throws IOException {
        while (nextRow == batchRowCount) {
            if (!loadBatch()) {
                return null;
            }
        }
        ArrowColumns range = new ArrowColumns(nextRow, Math.min(assembler.getMaxRowCount(), batchRowCount - nextRow));
        Map<Integer, Vector> convertedColumns = new HashMap<>();
        List<IntConsumer> remainingConverters = new ArrayList<>();
        for (int index = 0; index < fields.length; index++) {
            Vector column = fields[index] == RowAssembler.OPERATION_FIELD
                    ? null
                    : range.convertColumn(
                            reader.getVectorSchemaRoot().getVector(index), assembler.getType(fields[index]));
            if (column == null) {
                remainingConverters.add(fieldConverters[index]);
            } else {
                convertedColumns.put(fields[index], column);
            }
        }
        IntConsumer[] rowConverters = remainingConverters.toArray(IntConsumer[]::new);
        return assembler.readBatch(() -> readRow(rowConverters), convertedColumns);
    }

    private boolean readRow(IntConsumer[] rowConverters) {
        if (nextRow == batchRowCount) {
            return false;
        }
        for (IntConsumer converter : rowConverters) {
            converter.accept(nextRow);
        }
        nextRow++;
        return true;
    }

    private boolean loadBatch() throws IOException {
        VectorSchemaRoot root = reader.getVectorSchemaRoot();
        fields = assembler.resolveFields(
                root.getSchema().getFields().stream().map(Field::getName).toList());
        if (!reader.loadNextBatch()) {
            return false;
        }
        fieldConverters = new IntConsumer[fields.length];
        for (int index = 0; index < fields.length; index++) {
            FieldVector vector = root.getVector(index);
            fieldConverters[index] = converters.createConverter(fields[index], vector, reader);
        }
        batchRowCount = root.getRowCount();
        nextRow = 0;
        return true;
    }
}
