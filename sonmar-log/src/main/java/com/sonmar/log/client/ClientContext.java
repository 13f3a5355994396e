package com.sonmar.log.client;

import com.sonmar.log.protocol.ShardDirectory;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * What the calls of one client share.
 *
 * @param callsByShard the unfinished calls, which a new epoch restarts
 */
record ClientContext(
        EventLoop loop,
        RpcClient rpc,
        ShardDirectory directory,
        Duration requestTimeout,
        List<Set<ShardCall<?, ?>>> callsByShard) {}
