package com.sonmar.logserver;

import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.wal.Disk;
import com.sonmar.metadata.EpochStore;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.rpc.RpcClient;
import com.sonmar.rpc.RpcServer;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * All that a {@link LogServer} uses of the world outside, so that a simulation can replace it.
 *
 * @param writeExecutor runs blocking disk writes, three at a time
 * @param readExecutor runs blocking disk reads and encodes key blocks
 * @param memberAddresses returns the registered log nodes, without blocking
 */
public record ServerEnvironment(
        EventLoop loop,
        RandomGenerator random,
        RpcClient rpcClient,
        RpcServer rpcServer,
        EpochStore epochStore,
        Disk disk,
        Executor writeExecutor,
        Executor readExecutor,
        Supplier<List<NodeAddress>> memberAddresses,
        MeterRegistry meters) {}
