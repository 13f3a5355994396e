package com.sonmar.union.tail;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.log.CutRound;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogReader;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.TableLogReader;
import com.sonmar.log.entry.RowChanges;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentCatchUpTest {
    private static final int TABLE_COUNT = 500;

    private final InMemoryLogClient log = new InMemoryLogClient(1);
    private final AtomicInteger maxReadCount = new AtomicInteger();

    /** Delays each read, and records how many overlap. */
    private final class SlowLog implements LogReader {
        private final AtomicInteger readCount = new AtomicInteger();

        @Override
        public int getShardCount() {
            return log.getShardCount();
        }

        @Override
        public CompletableFuture<CutRound> runCutRound() {
            return log.runCutRound();
        }

        @Override
        public CompletableFuture<ReadResult> read(ReadRequest request) {
            maxReadCount.accumulateAndGet(readCount.incrementAndGet(), Math::max);
            Futures.sleep(Duration.ofMillis(500));
            readCount.decrementAndGet();
            return log.read(request);
        }
    }

    @Test
    void repliesOfManyLaggingTablesFitOnTheHeap(@TempDir Path spillDirectory) {
        TailHeapBudget budget = new TailHeapBudget(Long.MAX_VALUE);
        SpillableMemory memory = new SpillableMemory(1 << 26, spillDirectory);
        LogReader slowLog = new SlowLog();
        List<ShardTail> tails = IntStream.rangeClosed(1, TABLE_COUNT)
                .mapToObj(id -> {
                    TableDefinition table = new TableDefinition(
                            id,
                            "t" + id,
                            List.of(new Column(1, "v", DataType.BIGINT, false)),
                            List.of(),
                            1,
                            List.of(),
                            null);
                    byte[] payload = new RowChanges(Batch.of(LongVector.of(7L)), new int[1], null).encode(table);
                    log.commitParts(1, new LogPart(0, id, 1, payload));
                    return new ShardTail(table, 0, 0, new long[1], slowLog, memory, budget);
                })
                .toList();

        List<Long> rowCounts = TaskGroup.mapConcurrently(tails, TABLE_COUNT, tail -> {
            tail.readUpTo(TABLE_COUNT);
            return tail.getView().estimateRowCount();
        });

        assertThat(rowCounts).containsOnly(1L);
        assertThat((long) maxReadCount.get() * TableLogReader.MAX_READ_BYTES)
                .isLessThan(Runtime.getRuntime().maxMemory() / 8);
    }
}
