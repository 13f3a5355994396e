package com.sonmar.logserver.storage;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.WriteId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a {@link KeyRun}, as it is stored.
 *
 * @param fingerprints 16 bits of the ID of each key; before release 0.4.0, only of each registration
 * @param tags 16 more bits for each fingerprint; null before release 0.4.0
 * @param records the encoded columns, which only a search decodes
 */
public record KeyBlock(KeyRun run, short[] fingerprints, short @Nullable [] tags, byte[] records) {
    /** The average size, which is what a search reads of each run. */
    private static final int TARGET_BYTES = 16 << 10;

    /** A record's size without its registration, for positions and row counts of up to 32 bits. */
    private static final int RECORD_BYTES = 36;

    private static final int ID_BYTES = 2 * Long.BYTES;
    private static final EntryHeader HEADER = new EntryHeader(EntryHeader.Kind.KEY_BLOCK, 0, 0, 0, null);

    /** Positions are relative to the run's start. */
    private record Columns(byte[] ids, long[] positions, long[] rowCounts, List<byte[]> registrations) {}

    /** Returns an upper estimate of the disk space of records, with a sixteenth for the headers of their blocks. */
    static long estimateStoredBytes(int recordCount, long registrationBytes) {
        long byteCount = (long) recordCount * RECORD_BYTES + registrationBytes;
        return byteCount + byteCount / 16;
    }

    public static int computeBlockCount(List<WriteRecord> records) {
        long registrationBytes = records.stream()
                .mapToLong(record -> record.registration().length)
                .sum();
        return (int) Math.ceilDiv(estimateStoredBytes(records.size(), registrationBytes), TARGET_BYTES);
    }

    /** Returns the entries of {@code run}. All {@code records} have a {@link WriteId.Keyed} ID. */
    public static List<byte[]> encodeEntries(KeyRun run, List<WriteRecord> records) {
        List<List<WriteRecord>> partitions = Stream.<List<WriteRecord>>generate(ArrayList::new)
                .limit(run.blockCount())
                .toList();
        records.forEach(record ->
                partitions.get(run.getPartition((WriteId.Keyed) record.id())).add(record));
        return partitions.stream().map(partition -> encodeEntry(run, partition)).toList();
    }

    private static byte[] encodeEntry(KeyRun run, List<WriteRecord> records) {
        ByteBuffer ids = ByteBuffer.allocate(records.size() * ID_BYTES);
        short[] fingerprints = new short[records.size()];
        short[] tags = new short[records.size()];
        for (int index = 0; index < records.size(); index++) {
            WriteId.Keyed id = (WriteId.Keyed) records.get(index).id();
            ids.putLong(id.highBits()).putLong(id.lowBits());
            fingerprints[index] = getFingerprint(id);
            tags[index] = getTag(id);
        }
        Columns columns = new Columns(
                ids.array(),
                records.stream()
                        .mapToLong(record -> record.position() - run.startPosition())
                        .toArray(),
                records.stream().mapToLong(WriteRecord::rowCount).toArray(),
                records.stream().map(WriteRecord::registration).toList());
        KeyBlock block = new KeyBlock(run, fingerprints, tags, MessageCodec.encode(columns));
        return EntryCodec.encode(HEADER, MessageCodec.encode(block));
    }

    public static KeyBlock decodeEntry(byte[] entry) {
        return MessageCodec.decode(
                entry, EntryCodec.HEADER_BYTES, entry.length - EntryCodec.HEADER_BYTES, KeyBlock.class);
    }

    /** Uses bits that determine neither the shard nor the partition. */
    static short getFingerprint(WriteId.Keyed id) {
        return (short) (id.highBits() >>> (Long.SIZE - Short.SIZE));
    }

    static short getTag(WriteId.Keyed id) {
        return (short) (id.highBits() >>> Integer.SIZE);
    }

    /** Returns the newest record of {@code id}, if any. */
    public @Nullable WriteRecord findRecord(WriteId.Keyed id) {
        Columns columns = MessageCodec.decode(records, Columns.class);
        ByteBuffer ids = ByteBuffer.wrap(columns.ids());
        for (int index = columns.positions().length - 1; index >= 0; index--) {
            if (ids.getLong(index * ID_BYTES) == id.highBits()
                    && ids.getLong(index * ID_BYTES + Long.BYTES) == id.lowBits()) {
                return new WriteRecord(
                        id,
                        run.startPosition() + columns.positions()[index],
                        columns.rowCounts()[index],
                        0,
                        columns.registrations().get(index));
            }
        }
        return null;
    }
}
