package com.sonmar.ingest.append;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.Representation;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.format.RowReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.function.Consumer;

/** Reads the validated rows of one load, once it is admitted, and reserves the memory that its format's reader holds. */
public final class LoadReader {
    /** Input that yields no rows, such as empty lines, must not count towards the request's size without a bound. */
    private static final long MAX_BATCH_BYTES = 4 << 20;

    /** A COPY has no reader until this much of its input has arrived, or all of it. */
    private static final int COPY_PREFIX_BYTES = 4 << 10;

    private static final MemoryAccount READERS = MemoryTree.PROCESS.getAccount(MemoryUse.LOAD_READERS);
    private static final long READER_BYTES = 64 << 10;
    private static final long MAX_NARROW_READER_BYTES = 2 * READER_BYTES;
    /** A column's name, and its empty builder. */
    private static final long COLUMN_BYTES = 384;
    /** The builder of a string column has a dictionary. */
    private static final long STRING_COLUMN_BYTES = 1024;

    private final WriteCommand.Load load;
    private final String timeZone;
    private final WriteAdmission.Permit permit;
    private final WriteMemoryPool.Reservation memory;
    private long reservedBytes;
    private long batchInputBytes;
    private long maxBatchInputBytes;

    public LoadReader(
            WriteCommand.Load load, String timeZone, WriteAdmission.Permit permit, WriteMemoryPool.Reservation memory) {
        this.load = load;
        this.timeZone = timeZone;
        this.permit = permit;
        this.memory = memory;
    }

    /** Passes the rows to {@code output}, and returns their count. */
    public long produceRows(Consumer<InputRows> output) {
        InputStream source = load.format() instanceof InputFormat.Copy ? waitForInput() : load.input();
        long byteCount = READER_BYTES;
        for (Column column : load.table().columns()) {
            byteCount += column.type().getRepresentation() == Representation.BYTES ? STRING_COLUMN_BYTES : COLUMN_BYTES;
        }
        // In the pool of writes, loads whose clients are idle would block all other writes.
        // The account's holders may be waiting for the large request, and wide readers must not block narrow ones.
        boolean mayOvercommit = memory.isLargeRequest()
                || (byteCount <= MAX_NARROW_READER_BYTES && READERS.getUsedBytes() < 2 * READERS.getLimitBytes());
        try (MemoryReservation _ = READERS.reserveBytes(byteCount, mayOvercommit, () -> false)) {
            return readRows(source, output);
        }
    }

    /** Returns the whole input once its prefix has arrived, so that an idle COPY holds no memory for which other loads wait. */
    private InputStream waitForInput() {
        permit.releaseCore();
        try {
            return new SequenceInputStream(
                    new ByteArrayInputStream(load.input().readNBytes(COPY_PREFIX_BYTES)), load.input());
        } catch (IOException e) {
            throw toInputError(e, 0);
        }
    }

    private static SonmarException toInputError(IOException cause, long rowCount) {
        Futures.checkInterrupted();
        return new SonmarException(
                SqlState.CONNECTION_FAILURE, "could not read the input after row " + rowCount + ": " + cause, cause);
    }

    private long readRows(InputStream source, Consumer<InputRows> output) {
        // The number of SQL connections bounds the queue of COPY statements, whose clients rarely retry.
        permit.acquireCore(load.table().id(), !(load.format() instanceof InputFormat.Copy));
        RowValidator validator = new RowValidator(load.table());
        InputStream input = new AdmittedInput(
                source, permit, load.format() instanceof InputFormat.ArrowStream ? _ -> {} : this::reserveBatchMemory);
        try (RowReader reader = RowReader.open(load.format(), input, load.table(), timeZone, this::reserveMemory)) {
            for (InputRows rows = reader.readNext(); rows != null; rows = reader.readNext()) {
                Futures.checkInterrupted();
                batchInputBytes = 0;
                output.accept(validator.validate(rows));
            }
        } catch (IOException e) {
            throw toInputError(e, validator.getRowCount());
        } finally {
            permit.releaseCore();
            memory.release(reservedBytes);
        }
        return validator.getRowCount();
    }

    /** The variable-length values of an unfinished batch are estimated by the size of its input. The Arrow reader reserves its buffers itself. */
    private void reserveBatchMemory(int inputBytes) {
        batchInputBytes = Math.min(batchInputBytes + inputBytes, MAX_BATCH_BYTES);
        if (batchInputBytes > maxBatchInputBytes) {
            reserveMemory(batchInputBytes - maxBatchInputBytes);
            maxBatchInputBytes = batchInputBytes;
        }
    }

    private void reserveMemory(long byteCount) {
        memory.reserve(byteCount);
        reservedBytes += byteCount;
    }
}
