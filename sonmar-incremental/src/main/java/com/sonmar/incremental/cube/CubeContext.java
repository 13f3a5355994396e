package com.sonmar.incremental.cube;

import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.incremental.segment.RowScheduler;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** What the cubes of one worker share. */
public record CubeContext(
        TableSnapshots snapshots,
        Supplier<Positions> committedPositions,
        HistoryScanner scanner,
        CachePeers peers,
        RowScheduler scheduler,
        SpillableMemory memory,
        MemoryPool runningMemory,
        Executor threads) {}
