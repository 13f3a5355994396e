package com.sonmar.tiering;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.WrittenFile;
import com.sonmar.archive.parquet.ColumnStatistics;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.Value;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.tiering.summary.RoundSummarizer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * Divides the shards of a tiering round among the tiering nodes, so that a table's rate is not limited to one node's.
 *
 * <p>The others only write files, under the lease and the pin of the table's task, which alone commits. It runs a part
 * itself if the part's node fails or times out, which ends the part there too; whatever that node has written is never referenced, and expiry deletes it.
 */
final class SharedRound {
    static final RpcMethod<PartRequest, PartReply> WRITE_PART =
            new RpcMethod<>("tiering.write-part", PartRequest.class, PartReply.class);

    private static final Duration PART_TIMEOUT = Duration.ofMinutes(1);

    /** A step of a backlog has the most rows, and shares its node with the steps of other tables. */
    private static final Duration BACKLOG_PART_TIMEOUT = Duration.ofMinutes(3);

    private final TieringContext context;
    private final TieringPeers peers;

    /** {@code endPositions} is 0 for the shards of other parts. */
    record PartRequest(
            ObjectLocations locations,
            TableEntry base,
            List<Long> endPositions,
            Duration spreadPeriod,
            boolean isBacklog) {
        Duration getTimeout() {
            return isBacklog ? BACKLOG_PART_TIMEOUT : PART_TIMEOUT.plus(spreadPeriod);
        }
    }

    /** {@code deletesLocation} is that of a {@link PartDeletes}, if the part deletes rows. */
    record PartReply(
            LogCoverage end,
            List<EncodedFile> files,
            @Nullable String deletesLocation,
            RoundSummarizer.PartCells cells,
            Duration duration) {}

    /** It has the earlier deletes of each file too, so its size follows the table's, and it is an object instead of a message. */
    private record PartDeletes(List<EncodedDeletes> files) {}

    private record EncodedDeletes(ArchiveFile file, byte[] rows) {
        static EncodedDeletes encodeRows(ArchiveFile file, RoaringBitmap rows) {
            ByteBuffer bytes = ByteBuffer.allocate(rows.serializedSizeInBytes());
            rows.serialize(bytes);
            return new EncodedDeletes(file, bytes.array());
        }

        RoaringBitmap decodeRows() {
            return new ImmutableRoaringBitmap(ByteBuffer.wrap(rows)).toRoaringBitmap();
        }
    }

    private record EncodedStatistics(long nullCount, long valueCount, Value min, Value max) {
        static EncodedStatistics encodeStatistics(Column column, ColumnStatistics statistics) {
            return new EncodedStatistics(
                    statistics.nullCount(),
                    statistics.valueCount(),
                    new Value(column.type(), statistics.min()),
                    new Value(column.type(), statistics.max()));
        }

        ColumnStatistics decodeStatistics() {
            return new ColumnStatistics(nullCount, valueCount, min.object(), max.object());
        }
    }

    private record EncodedFile(ArchiveFile file, List<Column> columns, List<EncodedStatistics> statistics) {
        static EncodedFile encodeFile(WrittenFile written) {
            return new EncodedFile(
                    written.file(),
                    written.columns(),
                    Streams.zip(
                                    written.columns().stream(),
                                    written.statistics().stream(),
                                    EncodedStatistics::encodeStatistics)
                            .toList());
        }

        WrittenFile decodeFile() {
            return new WrittenFile(
                    file,
                    columns,
                    statistics.stream().map(EncodedStatistics::decodeStatistics).toList());
        }
    }

    SharedRound(TieringContext context, TieringPeers peers) {
        this.context = context;
        this.peers = peers;
    }

    /**
     * Returns the same change as {@link TieringRound#writeChange}, in other files. {@code balancer} divides the backlog of an
     * append-only table. A keyed table's shards stay on the nodes that have their key indexes.
     */
    SnapshotChange.Tiering writeChange(
            ObjectLocations locations,
            TableEntry base,
            List<Long> endPositions,
            Duration spreadPeriod,
            boolean isBacklog,
            ShardBalancer balancer) {
        int shardCount = endPositions.size();
        boolean isBalanced = isBacklog && !base.definition().isKeyed();
        Map<Member, List<Integer>> shardsByNode = isBalanced
                ? balancer.assignShards(
                        peers.listNodes(), BucketRouter.getUsedShardCount(base.definition(), shardCount))
                : peers.assignShards(shardCount, base.definition().id() * shardCount);
        Map<Member, PartRequest> requests = Maps.transformValues(
                shardsByNode,
                shards -> new PartRequest(
                        locations,
                        base,
                        IntStream.range(0, shardCount)
                                .mapToObj(shard -> shards.contains(shard) ? endPositions.get(shard) : 0L)
                                .toList(),
                        spreadPeriod,
                        isBacklog));
        List<PartReply> parts = peers.runRequests(WRITE_PART, requests, PartRequest::getTimeout, this::writePart);
        if (isBalanced) {
            balancer.recordRound(Streams.zip(
                            shardsByNode.entrySet().stream(),
                            parts.stream(),
                            (shards, part) -> new ShardBalancer.PartTime(
                                    shards.getKey(), shards.getValue().size(), part.duration))
                    .toList());
        }
        return context.createSummarizer(locations, base)
                .attachCells(
                        mergeParts(context.archive().loadCoverage(base), parts),
                        Transforms.mapList(parts, PartReply::cells));
    }

    PartReply writePart(PartRequest request) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        TieringRound.Part part = new TieringRound(context, request.locations, request.base, request.spreadPeriod)
                .writePart(request.endPositions);
        SnapshotChange.Tiering change = part.change();
        context.meterRegistry().counter("sonmar.tiering.parts").increment();
        String deletesLocation = null;
        if (!change.deletedRows().isEmpty()) {
            deletesLocation = request.locations.createLocation(".part");
            context.archive()
                    .getStore()
                    .write(
                            deletesLocation,
                            ChecksummedCodec.encodeObject(new PartDeletes(change.deletedRows().entrySet().stream()
                                    .map(deletes -> EncodedDeletes.encodeRows(deletes.getKey(), deletes.getValue()))
                                    .toList())));
        }
        return new PartReply(
                change.end(),
                change.addedFiles().stream().map(EncodedFile::encodeFile).toList(),
                deletesLocation,
                part.cells(),
                stopwatch.elapsed());
    }

    /** Each part advances only its own shards and their buckets, so the maximum is the sum of all progress. */
    private SnapshotChange.Tiering mergeParts(LogCoverage start, Collection<PartReply> parts) {
        Long[] positions = start.positions().toArray(Long[]::new);
        long[] offsets = start.offsets().clone();
        List<WrittenFile> files = new ArrayList<>();
        Map<ArchiveFile, RoaringBitmap> deletedRows = new HashMap<>();
        for (PartReply part : parts) {
            Arrays.setAll(
                    positions,
                    shard -> Math.max(positions[shard], part.end.positions().get(shard)));
            Arrays.setAll(offsets, bucket -> Math.max(offsets[bucket], part.end.offsets()[bucket]));
            part.files.forEach(file -> files.add(file.decodeFile()));
            if (part.deletesLocation instanceof String location) {
                ObjectStore store = context.archive().getStore();
                ChecksummedCodec.decodeObject(location, store.read(location), PartDeletes.class)
                        .files
                        .forEach(deletes -> deletedRows.put(deletes.file, deletes.decodeRows()));
                store.delete(location);
            }
        }
        return new SnapshotChange.Tiering(start, new LogCoverage(List.of(positions), offsets), files, deletedRows);
    }
}
