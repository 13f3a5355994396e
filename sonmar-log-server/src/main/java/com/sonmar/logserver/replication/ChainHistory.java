package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.protocol.WriteId;
import com.sonmar.logserver.storage.EntryStore;
import com.sonmar.logserver.storage.WriteHistory;
import com.sonmar.logserver.storage.WriteRecord;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The write histories of a shard's whole chain, each up to its sealed end. It needs all sealed entries stored. */
record ChainHistory(EntryStore store, ShardRecord record) {
    @Nullable
    WriteRecord findRecord(WriteId id) {
        WriteRecord found = getOpenHistory().findRecord(id, Long.MAX_VALUE);
        Iterator<SealedEpoch> newestFirst = record.sealedEpochs().reversed().iterator();
        while (found == null && newestFirst.hasNext()) {
            SealedEpoch past = newestFirst.next();
            found = getHistory(past).findRecord(id, past.endPosition());
        }
        return found;
    }

    /** Attempts name their epoch, so only the open one can get a delayed attempt. */
    boolean isAbandoned(WriteId id) {
        return id instanceof WriteId.Sequenced sequenced && getOpenHistory().isAbandoned(sequenced);
    }

    /** Returns the records of the entries before {@code endPosition}, some repeatedly. Any thread may consume them. */
    Stream<WriteRecord> copyRecords(long endPosition) {
        List<Stream<WriteRecord>> copies = new ArrayList<>();
        for (SealedEpoch past : record.sealedEpochs()) {
            copies.add(getHistory(past).copyRecords(Math.min(endPosition, past.endPosition())));
        }
        copies.add(getOpenHistory().copyRecords(endPosition));
        return copies.stream().flatMap(copy -> copy);
    }

    /** Returns the highest barrier version before {@code endPosition}, a position in the open epoch. */
    long getBarrierVersion(long endPosition) {
        long version = getOpenHistory().getBarrierVersion(endPosition);
        Iterator<SealedEpoch> newestFirst = record.sealedEpochs().reversed().iterator();
        while (version == 0 && newestFirst.hasNext()) {
            SealedEpoch past = newestFirst.next();
            version = getHistory(past).getBarrierVersion(past.endPosition());
        }
        return version;
    }

    long getKeyedRecordBytes() {
        long byteCount = getOpenHistory().getKeyedRecordBytes();
        for (SealedEpoch past : record.sealedEpochs()) {
            byteCount += getHistory(past).getKeyedRecordBytes();
        }
        return byteCount;
    }

    private WriteHistory getOpenHistory() {
        return store.getLog(record.shard(), record.epoch().number()).getHistory();
    }

    private WriteHistory getHistory(SealedEpoch past) {
        return store.getLog(record.shard(), past.number()).getHistory();
    }
}
