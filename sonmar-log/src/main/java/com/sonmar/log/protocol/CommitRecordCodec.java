package com.sonmar.log.protocol;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.Barrier;
import com.sonmar.log.LogRegister;
import com.sonmar.log.StagedPart;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The binary encoding of a {@link CommitRecord}. The outcomes come first, because every replica indexes them. */
public final class CommitRecordCodec {

    private static final byte FORMAT_VERSION = 1;
    private static final byte[] NO_BYTES = {};
    private static final int INITIAL_CAPACITY = 512;
    private static final EntryHeader HEADER = new EntryHeader(EntryHeader.Kind.COMMIT, 0, 0, 0, null);

    private CommitRecordCodec() {}

    public static byte[] encodeEntry(CommitRecord record) {
        BinaryWriter writer = new BinaryWriter(INITIAL_CAPACITY);
        writer.writeVarint(FORMAT_VERSION);
        writer.writeList(record.outcomes(), CommitRecordCodec::writeOutcome);
        writer.writeList(record.positions(), BinaryWriter::writeVarint);
        writeBarrier(writer, record.lastBarrier());
        writer.writeList(record.parts(), (_, part) -> {
            writeStagedPart(writer, part.staged());
            writer.writeVarint(part.catalogVersion());
        });
        writer.writeList(record.writeIds(), (_, id) -> {
            writer.writeLong(id.producerId());
            writer.writeVarint(id.sequence());
            writer.writeVarint(id.firstPendingSequence());
        });
        writer.writeList(record.registers(), CommitRecordCodec::writeRegister);
        writer.writeList(record.barriers(), CommitRecordCodec::writeBarrier);
        writer.writeBytes(
                record.retention().equals(CommitRecord.Retention.NONE)
                        ? NO_BYTES
                        : MessageCodec.encode(record.retention()));
        return EntryCodec.encode(HEADER, writer.toBytes());
    }

    /** Decodes an entry of the kind {@link EntryHeader.Kind#COMMIT}, whose checksum has been verified. */
    public static CommitRecord decodeEntry(byte[] entry) {
        BinaryReader reader = openPayload(entry);
        List<CommitRecord.KeyOutcome> outcomes = reader.readList(CommitRecordCodec::readOutcome);
        return new CommitRecord(
                reader.readList(BinaryReader::readVarint),
                readBarrier(reader),
                reader.readList(_ -> new CommitRecord.Part(readStagedPart(reader), reader.readVarint())),
                outcomes,
                reader.readList(
                        _ -> new WriteId.Sequenced(reader.readLong(), reader.readVarint(), reader.readVarint())),
                reader.readList(CommitRecordCodec::readRegister),
                reader.readList(CommitRecordCodec::readBarrier),
                decodeRetention(reader.readBytes()));
    }

    public static List<CommitRecord.KeyOutcome> decodeOutcomes(byte[] entry) {
        return openPayload(entry).readList(CommitRecordCodec::readOutcome);
    }

    public static boolean hasOutcomes(byte[] entry) {
        return openPayload(entry).readInt() > 0;
    }

    private static BinaryReader openPayload(byte[] entry) {
        BinaryReader reader = new BinaryReader(entry, EntryCodec.HEADER_BYTES);
        long version = reader.readVarint();
        if (version != FORMAT_VERSION) {
            throw SqlState.DATA_CORRUPTED.toException(
                    "commit record has format version %d, expected %d", version, FORMAT_VERSION);
        }
        return reader;
    }

    private static CommitRecord.Retention decodeRetention(byte[] bytes) {
        return bytes.length == 0
                ? CommitRecord.Retention.NONE
                : MessageCodec.decode(bytes, CommitRecord.Retention.class);
    }

    static void writeOutcome(BinaryWriter writer, CommitRecord.KeyOutcome outcome) {
        writer.writeLong(outcome.key().highBits());
        writer.writeLong(outcome.key().lowBits());
        writer.writeBytes(outcome.outcome());
    }

    static CommitRecord.KeyOutcome readOutcome(BinaryReader reader) {
        return new CommitRecord.KeyOutcome(new WriteId.Keyed(reader.readLong(), reader.readLong()), reader.readBytes());
    }

    static void writeStagedPart(BinaryWriter writer, StagedPart part) {
        writer.writeVarint(part.shard());
        writer.writeVarint(part.epoch());
        writer.writeVarint(part.index());
        writer.writeVarint(part.tableId());
    }

    static StagedPart readStagedPart(BinaryReader reader) {
        return new StagedPart(reader.readInt(), reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    static void writeRegister(BinaryWriter writer, LogRegister register) {
        writer.writeBytes(register.name().getBytes(StandardCharsets.UTF_8));
        writer.writeVarint(register.version());
        writer.writeOptional(register.value(), BinaryWriter::writeBytes);
    }

    static LogRegister readRegister(BinaryReader reader) {
        return new LogRegister(
                new String(reader.readBytes(), StandardCharsets.UTF_8),
                reader.readVarint(),
                reader.readOptional(BinaryReader::readBytes));
    }

    static void writeBarrier(BinaryWriter writer, Barrier barrier) {
        writer.writeVarint(barrier.version());
        writer.writeLong(barrier.commitId());
        writer.writeBytes(barrier.payload());
    }

    static Barrier readBarrier(BinaryReader reader) {
        return new Barrier(reader.readVarint(), reader.readLong(), reader.readBytes());
    }
}
