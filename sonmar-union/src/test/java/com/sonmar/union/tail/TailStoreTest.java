package com.sonmar.union.tail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.log.CutRound;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogReader;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.LogRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The read of an older snapshot's tail has failed before it reached the newer snapshot, and so stands for one that is still running. */
class TailStoreTest {
    private static final TableDefinition TABLE = new TableDefinition(
            1, "t", List.of(new Column(1, "v", DataType.BIGINT, false)), List.of(), 1, List.of(), null);
    private static final TableEntry OLDER = new TableEntry(TABLE, List.of(0L), null, false);
    private static final TableEntry NEWER = new TableEntry(TABLE, List.of(2L), null, false);

    private final InMemoryLogClient log = new InMemoryLogClient(1);
    private final ObjectStore unusedStore =
            new ObjectStore(new Settings(Map.of("object-store.endpoints", "http://unused.invalid")));
    private long firstReadablePosition = 2;
    private int readEntryCount;
    private TailStore tails;
    private LongConsumer readListener = _ -> {};

    private final class CountingLog implements LogReader {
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
            if (request.fromPosition() < firstReadablePosition) {
                throw SqlState.IO_ERROR.toException("position %d is unreadable", request.fromPosition());
            }
            readListener.accept(request.fromPosition());
            CompletableFuture<ReadResult> result = log.read(
                    new ReadRequest(request.shard(), request.fromPosition(), request.tableId(), 1, request.maxWait()));
            readEntryCount += result.join().entries().size();
            return result;
        }
    }

    @BeforeEach
    void requestOlderTail(@TempDir Path spillDirectory) {
        byte[] payload = new RowChanges(Batch.of(LongVector.of(7L)), new int[1], null).encode(TABLE);
        IntStream.range(0, 4).forEach(_ -> log.commitParts(1, new LogPart(0, TABLE.id(), 1, payload)));
        tails = new TailStore(
                new CountingLog(), new Archive(unusedStore), new SpillableMemory(1 << 26, spillDirectory));
        assertThatThrownBy(() -> tails.getView(OLDER, new LogRange(0, 0, 4))).isInstanceOf(SonmarException.class);
    }

    @AfterEach
    void closeStore() {
        unusedStore.close();
    }

    @Test
    void newerSnapshotSharesTheOlderTail() {
        firstReadablePosition = 0;
        assertThat(tails.getView(NEWER, new LogRange(0, 2, 4)).getRange()).isEqualTo(new LogRange(0, 2, 4));
        assertThat(tails.getView(OLDER, new LogRange(0, 0, 4)).getRange()).isEqualTo(new LogRange(0, 0, 4));
        assertThat(readEntryCount).isEqualTo(4);
    }

    @Test
    void tailIsNotIdleDuringALongRead() {
        firstReadablePosition = 0;
        readListener = _ -> {
            Futures.sleep(Duration.ofMillis(2));
            tails.evictIdleTails(Duration.ofMillis(1));
        };

        tails.getViews(OLDER, List.of(new LogRange(0, 0, 4)));

        assertThat(tails.getView(NEWER, new LogRange(0, 2, 4)).getRange()).isEqualTo(new LogRange(0, 2, 4));
        assertThat(readEntryCount).isEqualTo(4);
    }

    @Test
    void trimKeepsTheRangeOfARunningRead() {
        firstReadablePosition = 0;
        ShardTail tail = tails.getTail(OLDER, 0, 0);
        readListener = position -> {
            tail.trim(2);
            firstReadablePosition = position;
        };

        assertThat(tails.getView(OLDER, new LogRange(0, 0, 4)).getRange()).isEqualTo(new LogRange(0, 0, 4));
        tail.trim(2);
        assertThat(tail.getView().getRange()).isEqualTo(new LogRange(0, 2, 4));
    }

    @Test
    void newerSnapshotGetsItsOwnTailIfTheOlderEntriesAreUnreadable() {
        assertThat(tails.getView(NEWER, new LogRange(0, 2, 4)).getRange()).isEqualTo(new LogRange(0, 2, 4));
        assertThat(readEntryCount).isEqualTo(2);
    }
}
