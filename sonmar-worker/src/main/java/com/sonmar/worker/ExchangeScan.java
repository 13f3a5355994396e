package com.sonmar.worker;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.WideValues;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.dispatch.WorkerProtocol.BlockPage;
import com.sonmar.dispatch.WorkerProtocol.BlockRequest;
import com.sonmar.dispatch.WorkerProtocol.ExchangeRequest;
import com.sonmar.dispatch.WorkerProtocol.OutputLocation;
import com.sonmar.execution.PartitionExecutor;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.metadata.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs an exchange fragment on some hash partitions, whose blocks it reads from the workers that hold them. */
record ExchangeScan(
        ExchangeRequest request, BiFunction<Member, BlockRequest, CompletableFuture<BlockPage>> blockReader) {
    /** What one partition requests from all its producers together. */
    private static final long READ_AHEAD_BYTES = 2 << 20;

    ScanResult runScan(ScanResources resources, LongConsumer spillListener) {
        return TaskRun.runTask(request.fragment(), request.partitioning(), resources, spillListener, run -> {
            PartitionExecutor partitions = new PartitionExecutor(request.fragment(), run.budget());
            // A paused partition would only hold memory, which lengthens the collector's pauses.
            int threadCount =
                    Math.min(partitions.getConcurrency(), resources.scheduler().getUsableCoreCount());
            try (TaskGroup tasks = new TaskGroup(threadCount)) {
                for (int partition : request.partitions()) {
                    tasks.submit(() -> {
                        run.ticket().awaitAdmission(run.account().getUsedNanos());
                        run.account()
                                .runLongStep(() -> partitions.runPartition(
                                        input -> readPartition(input, partition), run.executor()));
                    });
                }
                tasks.awaitCompletion();
            }
            return List.of();
        });
    }

    /** Requests the first page of every producer at once. */
    private BatchStream readPartition(Shuffle input, int partition) {
        List<OutputLocation> locations = input.taskIds().stream()
                .flatMap(id -> requireNonNull(request.locations().get(id)).stream())
                .toList();
        return BatchStream.concatenate(locations.stream()
                        .map(location -> new BlockStream(
                                this,
                                location.worker(),
                                new BlockRequest(location.scanId(), partition, 0, READ_AHEAD_BYTES / locations.size())))
                        .<Supplier<BatchStream>>map(stream -> () -> stream)
                        .toList())
                .flatMap(rows -> {
                    WideValues.reportRead(
                            input.summary().sizeInBytes(), input.summary().rowCount());
                    return BatchStream.of(List.of(rows));
                });
    }

    /** One producer's blocks of one partition. The next page is requested before the current one is decoded. */
    private static final class BlockStream implements BatchStream {
        private final ExchangeScan scan;
        private final Member producer;
        private final Deque<byte[]> blocks = new ArrayDeque<>();
        private BlockRequest request;
        private @Nullable CompletableFuture<BlockPage> nextPage;

        BlockStream(ExchangeScan scan, Member producer, BlockRequest request) {
            this.scan = scan;
            this.producer = producer;
            this.request = request;
            nextPage = scan.blockReader.apply(producer, request);
        }

        @Override
        public @Nullable Batch readNext() {
            Cancellation.checkInterrupted();
            if (blocks.isEmpty() && nextPage != null) {
                BlockPage page = Futures.getResult(nextPage);
                blocks.addAll(page.blocks());
                request = new BlockRequest(
                        request.scanId(),
                        request.partition(),
                        request.firstBlock() + blocks.size(),
                        request.maxBytes());
                nextPage = page.isLast() ? null : scan.blockReader.apply(producer, request);
            }
            return blocks.isEmpty() ? null : BatchCodec.decode(blocks.removeFirst());
        }
    }
}
