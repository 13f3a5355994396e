package com.sonmar.pgwire;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.format.ByteOutput;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.functions.format.TypeOids;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes backend messages into a buffer. Output from the first provisional completion on is <em>held</em>: it is not
 * sent until it is released, and can be discarded. A failed socket gives {@link ConnectionLostException}.
 */
final class MessageWriter {
    private static final int FLUSH_THRESHOLD_BYTES = 64 * 1024;

    private static final int MAX_IDLE_BUFFER_BYTES = 4096;

    private final OutputStream output;
    private final ConnectionCanceler cancellation;
    private final Runnable beforeSocketWrite;
    /** The buffer index of each provisional CommandComplete message. */
    private final List<Integer> heldCompletionIndexes = new ArrayList<>();

    private ByteOutput buffer = new ByteOutput();
    private @Nullable SoftReference<ByteOutput> releasedBuffer;
    /** The end of the last whole message. An error may leave a partial one after it. */
    private int completeBytes;

    MessageWriter(OutputStream output, ConnectionCanceler cancellation, Runnable beforeSocketWrite) {
        this.beforeSocketWrite = beforeSocketWrite;
        this.output = output;
        this.cancellation = cancellation;
    }

    /** Starts a message and returns the buffer for its body, which is valid until {@link #endMessage}. */
    ByteOutput startMessage(char type) {
        if (releasedBuffer != null) {
            buffer = Objects.requireNonNullElse(releasedBuffer.get(), buffer);
            releasedBuffer = null;
        }
        buffer.truncate(completeBytes);
        buffer.writeByte(type);
        buffer.writeInt(0);
        return buffer;
    }

    void endMessage() {
        buffer.setInt(completeBytes + 1, buffer.size() - completeBytes - 1);
        completeBytes = buffer.size();
        if (completeBytes >= FLUSH_THRESHOLD_BYTES) {
            flush();
        }
    }

    /** Sends the buffer, unless output is held. */
    void flush() {
        if (isHoldingOutput() || completeBytes == 0) {
            return;
        }
        beforeSocketWrite.run();
        cancellation.enterSocketCall();
        try {
            output.write(buffer.getBytes(), 0, completeBytes);
        } catch (IOException e) {
            throw new ConnectionLostException(e);
        } finally {
            cancellation.exitSocketCall();
        }
        completeBytes = 0;
        if (buffer.getBytes().length > 4 * FLUSH_THRESHOLD_BYTES) {
            buffer = new ByteOutput();
        }
    }

    /** Lets the garbage collector take a large, empty buffer until the next message, so that an idle connection has a fixed cost. */
    void releaseBuffer() {
        if (completeBytes == 0 && buffer.getBytes().length > MAX_IDLE_BUFFER_BYTES) {
            releasedBuffer = new SoftReference<>(buffer);
            buffer = new ByteOutput();
        }
    }

    int getBufferedBytes() {
        return completeBytes;
    }

    boolean isHoldingOutput() {
        return !heldCompletionIndexes.isEmpty();
    }

    /** Writes the completion of a write that is not acknowledged yet, and holds it with all later output. */
    void holdCommandComplete(String provisionalTag) {
        heldCompletionIndexes.add(completeBytes);
        writeCommandComplete(provisionalTag);
    }

    /** Replaces the tag of each held completion. */
    void replaceHeldTags(List<String> tags) {
        checkState(
                tags.size() == heldCompletionIndexes.size(),
                "%s tags for %s completions",
                tags.size(),
                heldCompletionIndexes.size());
        ByteBuffer held = ByteBuffer.wrap(Arrays.copyOf(buffer.getBytes(), completeBytes));
        int copiedBytes = 0;
        completeBytes = 0;
        for (int i = 0; i < tags.size(); i++) {
            int start = heldCompletionIndexes.get(i);
            appendMessages(held.array(), copiedBytes, start);
            writeCommandComplete(tags.get(i));
            copiedBytes = start + 1 + held.getInt(start + 1);
        }
        appendMessages(held.array(), copiedBytes, held.limit());
    }

    void releaseHeldOutput() {
        heldCompletionIndexes.clear();
    }

    void discardHeldOutput() {
        if (isHoldingOutput()) {
            completeBytes = heldCompletionIndexes.getFirst();
            heldCompletionIndexes.clear();
        }
    }

    /** Answers SSLRequest or GSSENCRequest, with one byte that is not a message. */
    void answerEncryptionRequest(char answer) {
        appendMessages(new byte[] {(byte) answer}, 0, 1);
        flush();
    }

    void writeEmptyMessage(char type) {
        startMessage(type);
        endMessage();
    }

    void writeAuthenticationOk() {
        startMessage('R').writeInt(0);
        endMessage();
    }

    void writeAuthentication(int code, byte[] data) {
        ByteOutput output = startMessage('R');
        output.writeInt(code);
        output.writeBytes(data, 0, data.length);
        endMessage();
    }

    void writeNegotiateProtocolVersion(int version, List<String> unknownOptions) {
        startMessage('v').writeInt(version);
        buffer.writeInt(unknownOptions.size());
        unknownOptions.forEach(this::writeString);
        endMessage();
    }

    void writeBackendKeyData(PgwireServer.CancelKey key) {
        startMessage('K').writeInt(key.processId());
        buffer.writeInt(key.secret());
        endMessage();
    }

    void writeParameterStatus(String name, String value) {
        startMessage('S');
        writeString(name);
        writeString(value);
        endMessage();
    }

    void writeReadyForQuery(TransactionStatus status) {
        startMessage('Z').writeByte(status.getIndicator());
        endMessage();
    }

    void writeCommandComplete(String tag) {
        startMessage('C');
        writeString(tag);
        endMessage();
    }

    void writeParameterDescription(List<Integer> oids) {
        startMessage('t').writeShort(oids.size());
        oids.forEach(buffer::writeInt);
        endMessage();
    }

    void writeRowDescription(List<ResultColumn> columns, Formats formats) {
        startMessage('T').writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            DataType type = columns.get(index).type();
            writeString(columns.get(index).name());
            // No table OID and no column number.
            buffer.writeInt(0);
            buffer.writeShort(0);
            buffer.writeInt(TypeOids.getOid(type));
            buffer.writeShort(TypeOids.getTypeLength(type));
            buffer.writeInt(TypeOids.getTypeModifier(type));
            buffer.writeShort(formats.isBinary(index) ? 1 : 0);
        }
        endMessage();
    }

    /** Writes CopyInResponse or CopyOutResponse for a text format. */
    void writeCopyResponse(char type, CopyOptions.Format format, int columnCount) {
        int formatCode = format == CopyOptions.Format.BINARY || format == CopyOptions.Format.PARQUET ? 1 : 0;
        startMessage(type).writeByte(formatCode);
        buffer.writeShort(columnCount);
        for (int column = 0; column < columnCount; column++) {
            buffer.writeShort(formatCode);
        }
        endMessage();
    }

    void writeCopyData(byte[] data, int length) {
        startMessage('d').writeBytes(data, 0, length);
        endMessage();
    }

    void writeError(String severity, SonmarException error) {
        startReport('E', severity, error.getState(), error.getMessage());
        if (error instanceof PositionedException positioned) {
            writeString("P" + positioned.getPosition());
        } else if (error instanceof ResultTypeChangedException) {
            writeString("R" + ResultTypeChangedException.ROUTINE);
        }
        buffer.writeByte(0);
        endMessage();
    }

    void writeNotice(String severity, SqlState state, String message) {
        startReport('N', severity, state, message);
        buffer.writeByte(0);
        endMessage();
    }

    private void startReport(char type, String severity, SqlState state, String message) {
        startMessage(type);
        writeString("S" + severity);
        writeString("V" + severity);
        writeString("C" + state.getCode());
        writeString("M" + message);
    }

    /** Writes zero-terminated text. A zero inside it, which a quoted bad value may have, would end the field early. */
    private void writeString(String text) {
        buffer.writeUtf8(text.replace("\0", "\\0"));
        buffer.writeByte(0);
    }

    private void appendMessages(byte[] source, int start, int end) {
        buffer.truncate(completeBytes);
        buffer.writeBytes(source, start, end);
        completeBytes = buffer.size();
    }
}
