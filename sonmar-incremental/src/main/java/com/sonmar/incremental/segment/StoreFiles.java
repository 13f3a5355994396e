package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.ResidentRows;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory in which one segment store saves its partitions: a {@link StoreManifest} and its segment files. One thread at a time saves. */
final class StoreFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreFiles.class);
    private static final String MANIFEST_NAME = "manifest";

    /** Smaller segments are soon merged with later rows, so each round writes all of them again, into shared files. */
    private static final int MIN_OWN_FILE_BYTES = 256 << 10;

    private static final int SHARED_FILE_BYTES = 4 << 20;

    /** The log may share the disk. A store's first rounds therefore save only a part of it. */
    private static final long MAX_BYTES_PER_SECOND = 32 << 20;

    private static final long MAX_ROUND_BYTES = 10 * MAX_BYTES_PER_SECOND;
    private static final int MAX_CONCURRENT_READ_COUNT = 8;

    private final Path directory;
    private final String logId;
    /** By identity. Has the segments that are alone in their file. */
    private final Map<Segment, WrittenSegments> filesBySegment =
            new MapMaker().weakKeys().makeMap();

    private record WrittenSegments(String file, int checksum) {}

    StoreFiles(Path directory, String logId) {
        this.directory = directory;
        this.logId = logId;
    }

    /** Returns nothing unless there is an intact manifest of this log and this format that is at most {@code maxAge} old. */
    Optional<StoreManifest> readManifest(Duration maxAge) {
        Path path = directory.resolve(MANIFEST_NAME);
        try {
            return Files.getLastModifiedTime(path)
                            .toInstant()
                            .isBefore(Instant.now().minus(maxAge))
                    ? Optional.empty()
                    : Optional.of(ChecksummedCodec.decodeObject(
                                    path.toString(), Files.readAllBytes(path), StoreManifest.class))
                            .filter(manifest -> manifest.formatVersion() == StoreManifest.FORMAT_VERSION
                                    && manifest.logId().equals(logId));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException | SonmarException e) {
            LOGGER.warn("Ignored the saved rows in {}: {}", directory, e.toString());
            return Optional.empty();
        }
    }

    /** Returns those of the manifest's {@code selected} partitions whose files are intact. */
    List<Partition> mapPartitions(StoreManifest manifest, List<StoreManifest.SavedPartition> selected) {
        Map<String, List<Segment>> segmentsByFile = new ConcurrentHashMap<>();
        try (TaskGroup reads = new TaskGroup(MAX_CONCURRENT_READ_COUNT)) {
            selected.stream()
                    .flatMap(partition -> partition.segments().stream())
                    .map(StoreManifest.SegmentLocation::file)
                    .distinct()
                    .forEach(file -> reads.submit(() -> mapFile(new WrittenSegments(
                                    file,
                                    requireNonNull(manifest.checksumsByFile().get(file))))
                            .ifPresent(segments -> segmentsByFile.put(file, segments))));
            reads.awaitCompletion();
        }
        return selected.stream()
                .filter(saved ->
                        saved.segments().stream().allMatch(location -> segmentsByFile.containsKey(location.file())))
                .map(saved -> new Partition(
                        saved.start(),
                        saved.end(),
                        saved.positions(),
                        saved.columns(),
                        Transforms.mapList(
                                saved.segments(),
                                location -> requireNonNull(segmentsByFile.get(location.file()))
                                        .get(location.index())),
                        Medium.MEMORY,
                        new AtomicLong(System.nanoTime())))
                .toList();
    }

    /** Replaces the manifest by one of the newest {@code partitions} that fit {@code maxBytes}, and returns their size. */
    long savePartitions(StoreSource source, ResidentRows rows, List<Partition> partitions, long maxBytes)
            throws IOException {
        Files.createDirectories(directory);
        List<Partition> selected = selectPartitions(partitions, maxBytes);
        Map<String, Integer> checksumsByFile = new HashMap<>();
        Map<Segment, StoreManifest.SegmentLocation> locations = new IdentityHashMap<>();
        for (List<Segment> segments : assignFiles(selected)) {
            WrittenSegments written = filesBySegment.get(segments.getFirst()) instanceof WrittenSegments existing
                    ? existing
                    : writeFile(segments);
            checksumsByFile.put(written.file, written.checksum);
            for (int index = 0; index < segments.size(); index++) {
                locations.put(segments.get(index), new StoreManifest.SegmentLocation(written.file, index));
            }
        }
        StoreManifest manifest = new StoreManifest(
                StoreManifest.FORMAT_VERSION,
                logId,
                source.getShards(),
                rows,
                StoreManifest.countArchivedChanges(source),
                checksumsByFile,
                Transforms.mapList(
                        selected,
                        partition -> new StoreManifest.SavedPartition(
                                partition.start(),
                                partition.end(),
                                partition.positions(),
                                partition.columns(),
                                partition.getRowCount(),
                                Transforms.mapList(
                                        partition.segments(), segment -> requireNonNull(locations.get(segment))))));
        Files.move(
                Files.write(directory.resolve(MANIFEST_NAME + ".new"), ChecksummedCodec.encodeObject(manifest)),
                directory.resolve(MANIFEST_NAME),
                StandardCopyOption.ATOMIC_MOVE);
        deleteOtherFiles(checksumsByFile.keySet());
        return selected.stream().mapToLong(Partition::getSizeInBytes).sum();
    }

    void deleteFiles() throws IOException {
        filesBySegment.clear();
        if (Files.exists(directory)) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private List<Partition> selectPartitions(List<Partition> partitions, long maxBytes) {
        List<Partition> selected = new ArrayList<>();
        long totalBytes = 0;
        long newBytes = 0;
        for (Partition partition : partitions.reversed()) {
            long unsavedBytes = Segment.countBytes(partition.segments().stream()
                    .filter(segment -> hasOwnFile(segment) && !filesBySegment.containsKey(segment))
                    .toList());
            if (totalBytes + partition.getSizeInBytes() <= maxBytes
                    && (unsavedBytes == 0 || newBytes < MAX_ROUND_BYTES)) {
                selected.add(partition);
                totalBytes += partition.getSizeInBytes();
                newBytes += unsavedBytes;
            }
        }
        return selected.reversed();
    }

    private static List<List<Segment>> assignFiles(List<Partition> partitions) {
        List<Segment> segments = partitions.stream()
                .flatMap(partition -> partition.segments().stream())
                .toList();
        return Stream.concat(
                        segments.stream().filter(StoreFiles::hasOwnFile).map(List::of),
                        Batching.divideByWeight(
                                segments.stream()
                                        .filter(segment -> !hasOwnFile(segment))
                                        .toList(),
                                segment -> Segment.countBytes(List.of(segment)),
                                SHARED_FILE_BYTES)
                                .stream())
                .toList();
    }

    private static boolean hasOwnFile(Segment segment) {
        return segment.data().capacity() >= MIN_OWN_FILE_BYTES;
    }

    private WrittenSegments writeFile(List<Segment> segments) throws IOException {
        String file = UUID.randomUUID() + ".segments";
        WrittenSegments written =
                new WrittenSegments(file, SegmentFile.writeSegments(directory.resolve(file), segments));
        recordFile(written, segments);
        Futures.sleep(Duration.ofSeconds(Segment.countBytes(segments)).dividedBy(MAX_BYTES_PER_SECOND));
        return written;
    }

    private Optional<List<Segment>> mapFile(WrittenSegments written) {
        try {
            List<Segment> segments = SegmentFile.mapSegments(directory.resolve(written.file), written.checksum);
            recordFile(written, segments);
            return Optional.of(segments);
        } catch (IOException e) {
            LOGGER.warn("Ignored a segment file: {}", e.toString());
            return Optional.empty();
        }
    }

    private void recordFile(WrittenSegments written, List<Segment> segments) {
        if (hasOwnFile(segments.getFirst())) {
            filesBySegment.put(segments.getFirst(), written);
        }
    }

    private void deleteOtherFiles(Set<String> retained) throws IOException {
        filesBySegment.values().removeIf(written -> !retained.contains(written.file));
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
            for (Path path : paths) {
                String name = path.getFileName().toString();
                if (!name.equals(MANIFEST_NAME) && !retained.contains(name)) {
                    Files.delete(path);
                }
            }
        }
    }
}
