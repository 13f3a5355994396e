package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.storage.EntryStore;
import com.sonmar.logserver.storage.KeyedRecordTable;
import com.sonmar.logserver.storage.WriteHistory;
import com.sonmar.logserver.storage.WriteRecord;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The write histories of a shard's whole chain, each up to its sealed end. It needs all sealed entries stored. */
public record ChainHistory(EntryStore store, ShardRecord record) {
    public @Nullable WriteRecord findRecord(WriteId id) {
        WriteRecord found = getOpenHistory().findRecord(id, Long.MAX_VALUE);
        Iterator<SealedEpoch> newestFirst = record.sealedEpochs().reversed().iterator();
        while (found == null && newestFirst.hasNext()) {
            SealedEpoch past = newestFirst.next();
            found = getHistory(past).findRecord(id, past.endPosition());
        }
        return found;
    }

    /** Returns the records of streams. A checkpoint repeats those of earlier epochs. */
    public List<WriteRecord> listSequenceRecords() {
        Map<Long, WriteRecord> recordsByPosition = new TreeMap<>();
        mapEpochs(Long.MAX_VALUE, WriteHistory::streamSequenceRecords)
                .flatMap(records -> records)
                .forEach(stored -> recordsByPosition.putIfAbsent(stored.position(), stored));
        return List.copyOf(recordsByPosition.values());
    }

    /** Returns the records of the keys in memory before {@code endPosition}, by position. */
    List<WriteRecord> listKeyedRecords(long endPosition) {
        return mapEpochs(
                        endPosition, (history, end) -> history.getKeyedRecords().streamRecords(end))
                .flatMap(records -> records)
                .sorted(Comparator.comparingLong(WriteRecord::position))
                .toList();
    }

    /** Streams the positions of the keys in memory before {@code endPosition}, in any order and some repeatedly. */
    LongStream streamKeyedPositions(long endPosition) {
        return mapEpochs(
                        endPosition, (history, end) -> history.getKeyedRecords().streamPositions(end))
                .flatMapToLong(positions -> positions);
    }

    /** Applies {@code function} to each epoch's history and the end up to which it counts. */
    private <T> Stream<T> mapEpochs(long endPosition, BiFunction<WriteHistory, Long, T> function) {
        return Stream.concat(
                record.sealedEpochs().stream()
                        .map(past -> function.apply(getHistory(past), Math.min(endPosition, past.endPosition()))),
                Stream.of(function.apply(getOpenHistory(), endPosition)));
    }

    /** Returns the highest barrier version before {@code endPosition}, a position in the open epoch. */
    public long getBarrierVersion(long endPosition) {
        long version = getOpenHistory().getBarrierVersion(endPosition);
        Iterator<SealedEpoch> newestFirst = record.sealedEpochs().reversed().iterator();
        while (version == 0 && newestFirst.hasNext()) {
            SealedEpoch past = newestFirst.next();
            version = getHistory(past).getBarrierVersion(past.endPosition());
        }
        return version;
    }

    long getKeyedRecordBytes() {
        return mapEpochs(Long.MAX_VALUE, (history, _) -> history.getKeyedRecords())
                .mapToLong(KeyedRecordTable::getHeapBytes)
                .sum();
    }

    private WriteHistory getOpenHistory() {
        return store.getEpoch(record.shard(), record.epoch().number()).history();
    }

    private WriteHistory getHistory(SealedEpoch past) {
        return store.getEpoch(record.shard(), past.number()).history();
    }
}
