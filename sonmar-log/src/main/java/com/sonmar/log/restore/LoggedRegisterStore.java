package com.sonmar.log.restore;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.RefusalReason;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.RegisterStore;
import java.util.List;
import java.util.Optional;

/**
 * Commits a copy of each value to the log before a caller can act on it. The newest copy is therefore never behind the
 * entries that were appended because of it.
 */
public record LoggedRegisterStore(RegisterStore store, LogClient log, String logId) implements RegisterStore {
    /** The table ID of the entries. No table has it, so no query reads them. */
    public static final long TABLE_ID = 0;

    /** An entry's payload. Register versions start over with each {@code logId}. */
    public record Payload(String logId, RegisterCopy register) {}

    @Override
    public void createRegister(String name, Object value) {
        store.createRegister(name, value);
        readRegister(name, value.getClass());
    }

    /** Also copies the value, because its writer may have failed before it did. */
    @Override
    public <T> Optional<Versioned<T>> readRegister(String name, Class<T> type) {
        Optional<Versioned<T>> stored = store.readRegister(name, type);
        stored.ifPresent(register -> appendCopy(name, register.version(), register.value()));
        return stored;
    }

    @Override
    public boolean compareAndSet(String name, int expectedVersion, Object value) {
        boolean isWritten = store.compareAndSet(name, expectedVersion, value);
        if (isWritten) {
            appendCopy(name, expectedVersion + 1, value);
        }
        return isWritten;
    }

    @Override
    public void deleteRegister(String name) {
        store.deleteRegister(name);
    }

    @Override
    public List<RegisterCopy> copyRegisters() {
        return store.copyRegisters();
    }

    private void appendCopy(String name, int version, Object value) {
        int shard = Math.floorMod(name.hashCode(), log.getShardCount());
        byte[] payload = ChecksummedCodec.encodeObject(
                new Payload(logId, new RegisterCopy(name, version, MessageCodec.encode(value))));
        // No barrier makes the highest catalog version stale.
        switch (Futures.getResult(log.append(AppendRequest.of(shard, TABLE_ID, Long.MAX_VALUE, payload, 0)))) {
            case AppendResult.Committed _ -> {}
            case AppendResult.Refused(RefusalReason reason, String message) ->
                throw reason.getState().toException("cannot copy register %s to the log: %s", name, message);
            case AppendResult.Unknown(String message) ->
                throw SqlState.CANNOT_CONNECT_NOW.toException("cannot copy register %s to the log: %s", name, message);
        }
    }
}
