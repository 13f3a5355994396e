package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardDirectory;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.storage.EntryStore;
import com.sonmar.logserver.wal.WriteAheadLog;
import com.sonmar.rpc.RpcClient;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * What all shards on one node share. All but {@code backgroundExecutor} is confined to {@code loop}.
 *
 * @param minPositions an end that each data shard had committed before this node started
 */
public record ReplicationContext(
        Replica self,
        EventLoop loop,
        Executor backgroundExecutor,
        RpcClient rpc,
        FetchQueue fetchQueue,
        ShardDirectory directory,
        WriteAheadLog wal,
        EntryStore store,
        RecordCopies recordCopies,
        PeerMonitor peers,
        ReplicationOptions options,
        List<Long> minPositions,
        MeterRegistry meters) {}
