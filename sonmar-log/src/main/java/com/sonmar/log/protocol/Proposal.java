package com.sonmar.log.protocol;

import com.google.common.collect.Lists;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.KeyReservation;
import com.sonmar.log.LogRegister;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A {@link CommitRequest} as the leader needs it. The client encodes it once for all attempts. */
public record Proposal(
        long contentVersion,
        List<StagedPart> parts,
        List<TableKeys> writtenKeys,
        List<Condition> conditions,
        List<CommitRecord.KeyOutcome> outcomes,
        List<LogRegister> registers,
        @Nullable Barrier barrier,
        @Nullable KeyReservation reservation) {
    private static final int INITIAL_CAPACITY = 256;

    /** @param sincePositionSum identifies the cut, because all cuts are ordered and each part adds one position */
    public record Condition(TableKeys keys, long sincePositionSum) {}

    public static Proposal ofRequest(CommitRequest request) {
        List<TableKeys> writtenKeys = new ArrayList<>(request.writtenKeys());
        Set<Long> tableIds = new HashSet<>();
        writtenKeys.forEach(keys -> tableIds.add(keys.tableId()));
        for (StagedPart part : request.parts()) {
            if (tableIds.add(part.tableId())) {
                writtenKeys.add(TableKeys.ofAllRows(part.tableId()));
            }
        }
        List<Condition> conditions = new ArrayList<>();
        for (CommitCondition condition : request.conditions()) {
            conditions.add(new Condition(condition.keys(), sumPositions(condition.sincePositions())));
        }
        List<CommitRecord.KeyOutcome> outcomes = new ArrayList<>();
        request.outcomesByKey()
                .forEach(
                        (key, outcome) -> outcomes.add(new CommitRecord.KeyOutcome(WriteId.Keyed.ofKey(key), outcome)));
        return new Proposal(
                request.contentVersion(),
                request.parts(),
                writtenKeys,
                conditions,
                outcomes,
                request.registers(),
                request.barrier(),
                request.reservation());
    }

    /**
     * Returns the encoding, which names all rows of a table in place of as many key hashes as it needs to have at most {@code maxBytes}.
     * That only adds conflicts. Conditions keep their hashes longest, since theirs would delay this commit.
     */
    public byte[] encodeWithin(int maxBytes) {
        byte[] bytes = encode();
        if (bytes.length <= maxBytes) {
            return bytes;
        }
        // A list of hashes also has a length.
        long freeBytes = (long) maxBytes
                - retainHashes(0).encode().length
                - (long) Integer.BYTES * (writtenKeys.size() + conditions.size());
        return retainHashes(freeBytes / Long.BYTES).encode();
    }

    private Proposal retainHashes(long maxHashCount) {
        List<TableKeys> allKeys = new ArrayList<>(Lists.transform(conditions, Condition::keys));
        allKeys.addAll(writtenKeys);
        long remainingCount = maxHashCount;
        for (int index = 0; index < allKeys.size(); index++) {
            TableKeys keys = allKeys.get(index);
            if (countHashes(keys) <= remainingCount) {
                remainingCount -= countHashes(keys);
            } else {
                allKeys.set(index, TableKeys.ofAllRows(keys.tableId()));
            }
        }
        return new Proposal(
                contentVersion,
                parts,
                allKeys.subList(conditions.size(), allKeys.size()),
                IntStream.range(0, conditions.size())
                        .mapToObj(index -> new Condition(
                                allKeys.get(index), conditions.get(index).sincePositionSum()))
                        .toList(),
                outcomes,
                registers,
                barrier,
                reservation);
    }

    private static int countHashes(TableKeys keys) {
        return keys.keyHashes() == null ? 0 : keys.keyHashes().length;
    }

    public static long sumPositions(List<Long> positions) {
        long sum = 0;
        for (long position : positions) {
            sum += position;
        }
        return sum;
    }

    public byte[] encode() {
        BinaryWriter writer = new BinaryWriter(INITIAL_CAPACITY);
        writer.writeVarint(contentVersion);
        writer.writeList(parts, CommitRecordCodec::writeStagedPart);
        writer.writeList(writtenKeys, Proposal::writeKeys);
        writer.writeList(conditions, (_, condition) -> {
            writeKeys(writer, condition.keys());
            writer.writeVarint(condition.sincePositionSum());
        });
        writer.writeList(outcomes, CommitRecordCodec::writeOutcome);
        writer.writeList(registers, CommitRecordCodec::writeRegister);
        writer.writeOptional(barrier, CommitRecordCodec::writeBarrier);
        writer.writeOptional(reservation, (_, value) -> {
            writer.writeLong(value.ownerId());
            writer.writeVarint(value.timeout().toNanos());
        });
        return writer.toBytes();
    }

    public static Proposal decode(byte[] bytes) {
        BinaryReader reader = new BinaryReader(bytes, 0);
        return new Proposal(
                reader.readVarint(),
                reader.readList(CommitRecordCodec::readStagedPart),
                reader.readList(Proposal::readKeys),
                reader.readList(_ -> new Condition(readKeys(reader), reader.readVarint())),
                reader.readList(CommitRecordCodec::readOutcome),
                reader.readList(CommitRecordCodec::readRegister),
                reader.readOptional(CommitRecordCodec::readBarrier),
                reader.readOptional(_ -> new KeyReservation(reader.readLong(), Duration.ofNanos(reader.readVarint()))));
    }

    private static void writeKeys(BinaryWriter writer, TableKeys keys) {
        writer.writeVarint(keys.tableId());
        writer.writeOptional(keys.keyHashes(), BinaryWriter::writeLongs);
    }

    private static TableKeys readKeys(BinaryReader reader) {
        return new TableKeys(reader.readVarint(), reader.readOptional(BinaryReader::readLongs));
    }
}
