package com.sonmar.metadata.zookeeper;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.MultiOperationRecord;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.RequestRecord;

/** The paths in ZooKeeper and the encoding of their values. See docs/storage-format.md. */
final class Znodes {
    static final String ROOT = "/sonmar";
    static final String SYNC = ROOT + "/sync";
    static final String CATALOG = ROOT + "/catalog";
    static final String PENDING_CHANGE = ROOT + "/pending-change";
    static final String HORIZON = ROOT + "/horizon";
    static final String PINS = ROOT + "/pins";
    static final String PIN_LEASES = ROOT + "/pin-leases";
    static final String ENDED_PINS = ROOT + "/ended-pins";
    static final String MEMBERS = ROOT + "/members";
    static final String TASKS = ROOT + "/tasks";
    static final String TASK_LEASES = ROOT + "/task-leases";
    static final String LEASE_SESSIONS = ROOT + "/lease-sessions";
    static final String REGISTERS = ROOT + "/registers";
    static final String EPOCHS = ROOT + "/epochs";
    static final String MIN_POSITIONS = ROOT + "/min-positions";
    static final String JOINED = ROOT + "/joined";
    static final String RESTORE_LOCK = ROOT + "/restore-lock";

    static final byte[] NO_DATA = {};
    static final int ANY_VERSION = -1;

    /** Half of ZooKeeper's packet limit, above which the server drops the connection and gives no error. */
    private static final int MAX_VALUE_BYTES = 512 << 10;

    /** Fits the largest value, and leaves room for what the server adds to each operation in its log. */
    private static final int MAX_TRANSACTION_BYTES = 768 << 10;

    private static final byte FORMAT_VERSION = 1;
    private static final byte COMPRESSED_FORMAT_VERSION = 2;
    private static final int MIN_COMPRESSED_BYTES = 2048;

    private Znodes() {}

    static String getPath(String parent, Object child) {
        return parent + "/" + child;
    }

    static Op createPersistent(String path, byte[] data) {
        return Op.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
    }

    static Op createEphemeral(String path, byte[] data) {
        return Op.create(path, data, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.EPHEMERAL);
    }

    static byte[] encode(Object value) {
        return wrapMessage(MessageCodec.encode(value));
    }

    /** Like {@link #encode}, with the same size limit, but compresses a large value. Only {@link #decode} reads the result. */
    static byte[] encodeCompressed(Object value) {
        byte[] data = encode(value);
        if (data.length < MIN_COMPRESSED_BYTES) {
            return data;
        }
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        compressed.write(COMPRESSED_FORMAT_VERSION);
        try (OutputStream output = new DeflaterOutputStream(compressed)) {
            output.write(data);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteArray();
    }

    /** Returns {@code data} without its format version. */
    static byte[] unwrapMessage(byte[] data) {
        return Arrays.copyOfRange(data, 1, data.length);
    }

    /** Returns the value that stores an encoded {@code message}. */
    static byte[] wrapMessage(byte[] message) {
        return checkSize(ByteBuffer.allocate(message.length + 1)
                .put(FORMAT_VERSION)
                .put(message)
                .array());
    }

    static <T> T decode(byte[] data, Class<T> type) {
        if (data[0] == COMPRESSED_FORMAT_VERSION) {
            try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(data, 1, data.length - 1))) {
                return decode(input.readAllBytes(), type);
            } catch (IOException e) {
                throw new SonmarException(
                        SqlState.DATA_CORRUPTED, "a stored " + type.getSimpleName() + " cannot be decompressed", e);
            }
        }
        if (data[0] != FORMAT_VERSION) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "a stored %s has format version %d, expected %d", type.getSimpleName(), data[0], FORMAT_VERSION);
        }
        return MessageCodec.decode(data, 1, data.length - 1, type);
    }

    static byte[] checkSize(byte[] data) {
        if (data.length > MAX_VALUE_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a metadata value of %d bytes exceeds the limit of %d bytes", data.length, MAX_VALUE_BYTES);
        }
        return data;
    }

    static void checkTransactionSize(List<Op> operations) {
        int byteCount =
                RequestRecord.fromRecord(new MultiOperationRecord(operations)).limit();
        if (byteCount > MAX_TRANSACTION_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a metadata transaction of %d bytes exceeds the limit of %d bytes",
                    byteCount, MAX_TRANSACTION_BYTES);
        }
    }
}
