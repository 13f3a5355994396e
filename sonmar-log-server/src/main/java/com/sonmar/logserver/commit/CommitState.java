package com.sonmar.logserver.commit;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.sonmar.log.Barrier;
import com.sonmar.log.CutPositions;
import com.sonmar.log.LogRegister;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.protocol.Proposal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The result of the commit records up to some index. Each node keeps that of the committed records, and a new leader continues a copy.
 * A replay from the first untrimmed record completes it, because a checkpoint repeats what only trimmed records had.
 */
public final class CommitState {
    private final long[] positions;
    private final long[] trimPositions;
    private final long[] floors;
    private final Map<String, StoredRegister> registers = new TreeMap<>();
    private final ProducerTable producers = new ProducerTable();
    private Barrier lastBarrier;
    private long positionSum;

    private record StoredRegister(LogRegister register, long recordIndex) {}

    private CommitState(List<Long> positions, List<Long> trimPositions, Barrier lastBarrier) {
        this.positions = Longs.toArray(positions);
        this.trimPositions = Longs.toArray(trimPositions);
        this.lastBarrier = lastBarrier;
        floors = new long[positions.size()];
        positionSum = Proposal.sumPositions(positions);
    }

    /** Returns the state after the first untrimmed record, whose parts count as trimmed. */
    static CommitState ofAnchor(CommitRecord record, long recordIndex, long nowNanos) {
        CommitRecord.Retention retention = record.retention();
        CommitState state = new CommitState(
                record.positions(),
                retention.isFirst() ? retention.trimPositions() : record.positions(),
                record.lastBarrier());
        state.applyWithoutParts(record, recordIndex, nowNanos);
        return state;
    }

    CommitState createCopy(long nowNanos) {
        CommitState copy = new CommitState(getPositions(), getTrimPositions(), lastBarrier);
        System.arraycopy(floors, 0, copy.floors, 0, floors.length);
        copy.registers.putAll(registers);
        producers.listStates(nowNanos).forEach(producer -> copy.producers.addState(producer, nowNanos));
        return copy;
    }

    void applyRecord(CommitRecord record, long recordIndex, long nowNanos) {
        record.parts().forEach(part -> addPart(part.staged()));
        applyWithoutParts(record, recordIndex, nowNanos);
        checkState(
                positionSum == Proposal.sumPositions(record.positions()),
                "commit record %s has the positions %s, which do not follow those of its predecessor",
                recordIndex,
                record.positions());
    }

    private void applyWithoutParts(CommitRecord record, long recordIndex, long nowNanos) {
        lastBarrier = record.lastBarrier();
        record.writeIds().forEach(id -> producers.addCommit(id, nowNanos));
        record.registers().forEach(register -> putRegister(register, recordIndex));
        applyRetention(record.retention(), nowNanos);
    }

    void applyRetention(CommitRecord.Retention retention, long nowNanos) {
        for (int shard = 0; shard < retention.trimPositions().size(); shard++) {
            trimPositions[shard] =
                    Math.max(trimPositions[shard], retention.trimPositions().get(shard));
        }
        retention.floorsByShard().forEach((shard, floor) -> floors[shard] = Math.max(floors[shard], floor));
        retention.producers().forEach(producer -> producers.addState(producer, nowNanos));
    }

    void addPart(StagedPart part) {
        positions[part.shard()]++;
        positionSum++;
    }

    void setLastBarrier(Barrier barrier) {
        lastBarrier = new Barrier(barrier.version(), barrier.commitId(), new byte[0]);
    }

    void putRegister(LogRegister register, long recordIndex) {
        if (register.value() == null) {
            registers.remove(register.name());
        } else {
            registers.put(register.name(), new StoredRegister(register, recordIndex));
        }
    }

    Optional<LogRegister> findRegister(String name) {
        return Optional.ofNullable(registers.get(name)).map(StoredRegister::register);
    }

    /** Returns the registers that no record from {@code endIndex} on has. */
    List<LogRegister> listRegisters(long endIndex) {
        return registers.values().stream()
                .filter(stored -> stored.recordIndex() < endIndex)
                .map(StoredRegister::register)
                .toList();
    }

    ProducerTable getProducers() {
        return producers;
    }

    Barrier getLastBarrier() {
        return lastBarrier;
    }

    public List<Long> getPositions() {
        return Longs.asList(positions.clone());
    }

    long getPositionSum() {
        return positionSum;
    }

    CutPositions getCut() {
        return new CutPositions(getPositions(), lastBarrier.version());
    }

    List<Long> getTrimPositions() {
        return Longs.asList(trimPositions.clone());
    }

    public long getTrimPosition(int shard) {
        return trimPositions[shard];
    }

    public long getFloor(int shard) {
        return floors[shard];
    }

    Map<Integer, Long> getFloorsByShard() {
        return Maps.toMap(IntStream.range(0, floors.length).iterator(), this::getFloor);
    }
}
