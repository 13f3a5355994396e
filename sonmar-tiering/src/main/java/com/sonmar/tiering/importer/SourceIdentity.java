package com.sonmar.tiering.importer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.sonmar.archive.ImportLedger;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.functions.format.TextFormat;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes a file in an import ledger. Files with equal bytes in different partition directories hold different rows, and
 * which directories count changes with the table's columns. Thread-safe.
 */
final class SourceIdentity {
    /** Bounds {@link #searchDigest}. */
    private static final int MAX_CANDIDATE_COUNT = 200_000;

    private final MessageDigest byteHash;
    private volatile String digest;
    private volatile ImportLedger.Origin origin;
    private final Map<String, String> directories;
    private final TableDefinition table;
    private final Map<Integer, String> textsByColumnId;

    /** The IDs of the table's present and dropped columns that the file lacks, in ascending order. */
    private final List<Integer> absentColumnIds;

    private interface TextCandidates {
        /** Returns the values that the directory {@code name} may have given the column. */
        Stream<String> listTexts(String name, int columnId);
    }

    /**
     * @param directoryNames the directories that supply a column
     * @param textsByColumnId the values that they supply, except nulls
     * @param columnIds the ID of the table column that each of the file's own columns supplies
     */
    SourceIdentity(
            StableFile file,
            Path givenPath,
            List<String> directoryNames,
            SortedMap<Integer, String> textsByColumnId,
            TableDefinition table,
            List<Integer> columnIds)
            throws IOException {
        this.table = table;
        this.textsByColumnId = textsByColumnId;
        absentColumnIds =
                List.copyOf(Sets.difference(ContiguousSet.closed(1, table.lastColumnId()), Set.copyOf(columnIds)));
        try {
            byteHash = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
        file.copyTo(new DigestOutputStream(ByteStreams.nullOutputStream(), byteHash));
        MessageDigest hash = byteHash;
        for (Map.Entry<Integer, String> entry : textsByColumnId.entrySet()) {
            hash = appendValue(hash, entry.getKey(), entry.getValue());
        }
        digest = formatDigest(hash);
        origin = new ImportLedger.Origin(
                formatDigest(byteHash),
                givenPath.toString(),
                directoryNames,
                Hashing.farmHashFingerprint64()
                        .hashString(columnIds.toString(), StandardCharsets.UTF_8)
                        .toString());
        directories = PartitionDirectories.listDirectories(givenPath);
    }

    String getDigest() {
        return digest;
    }

    ImportLedger.Origin getOrigin() {
        return origin;
    }

    /** Keeps the identity of {@code source} for a reload. After DROP COLUMN, the files of several entries may have one digest. */
    synchronized void adoptEntry(ImportLedger.Source source) {
        digest = source.digest();
        if (source.origin() instanceof ImportLedger.Origin earlier) {
            origin = new ImportLedger.Origin(
                    origin.byteDigest(),
                    origin.givenPath(),
                    Stream.concat(earlier.directoryNames().stream(), origin.directoryNames().stream())
                            .distinct()
                            .toList(),
                    origin.columnDigest());
        }
    }

    /** Returns whether this file, of which {@code source} is the entry, still gives each existing column the values that it gave then. */
    boolean suppliesColumnsOf(ImportLedger.Source source) {
        ImportLedger.Origin earlier = source.origin();
        if (earlier != null
                && earlier.columnDigest() != null
                && !earlier.columnDigest().equals(origin.columnDigest())) {
            return false;
        }
        return digest.equals(source.digest())
                || hasDigest(
                        source,
                        directories.keySet(),
                        (name, columnId) -> table.columns().stream().anyMatch(column -> column.id() == columnId)
                                ? Stream.ofNullable(textsByColumnId.get(columnId))
                                : listTexts(name, columnId));
    }

    /** Returns whether {@code source}, whose digest differs, is this file as it was imported before an ALTER TABLE. */
    boolean matchesEarlierSchema(ImportLedger.Source source) {
        ImportLedger.Origin earlier = source.origin();
        Map<String, String> earlierDirectories =
                PartitionDirectories.listDirectories(Path.of(earlier == null ? source.path() : earlier.givenPath()));
        if (!hasSameValues(earlierDirectories, origin.directoryNames())) {
            return false;
        }
        if (earlier != null) {
            return earlier.byteDigest().equals(origin.byteDigest())
                    && hasSameValues(earlierDirectories, earlier.directoryNames());
        }
        Set<String> commonNames = new HashSet<>(directories.keySet());
        commonNames.removeIf(name -> !hasSameValues(earlierDirectories, List.of(name)));
        return hasDigest(source, commonNames, this::listTexts);
    }

    /** Returns whether the directories of {@code path} supply the same columns with the same values. */
    boolean isInSamePartition(Path path) {
        return hasSameValues(PartitionDirectories.listDirectories(path), origin.directoryNames());
    }

    private boolean hasDigest(ImportLedger.Source source, Set<String> names, TextCandidates candidates) {
        return searchDigest(byteHash, names, absentColumnIds, candidates)
                .limit(MAX_CANDIDATE_COUNT)
                .anyMatch(source.digest()::equals);
    }

    private boolean hasSameValues(Map<String, String> otherDirectories, Collection<String> names) {
        return names.stream().allMatch(name -> Objects.equals(otherDirectories.get(name), directories.get(name)));
    }

    /** Returns the digest for each way in which some of the directories {@code names} could have supplied {@code columnIds}. */
    private Stream<String> searchDigest(
            MessageDigest hash, Set<String> names, List<Integer> columnIds, TextCandidates candidates) {
        Stream<String> longerDigests = IntStream.range(0, columnIds.size())
                .boxed()
                .flatMap(index -> names.stream()
                        .flatMap(name -> candidates
                                .listTexts(name, columnIds.get(index))
                                .flatMap(text -> searchDigest(
                                        appendValue(hash, columnIds.get(index), text),
                                        Sets.difference(names, Set.of(name)),
                                        columnIds.subList(index + 1, columnIds.size()),
                                        candidates))));
        return Stream.concat(Stream.of(formatDigest(hash)), longerDigests);
    }

    /** Returns how a column may have formatted a directory's value. A dropped column's type is unknown. */
    private Stream<String> listTexts(String name, int columnId) {
        String text = PartitionDirectories.decodeText(requireNonNull(directories.get(name)));
        TextFormat format = new TextFormat("UTC");
        Stream<String> typedTexts = table.columns().stream()
                .filter(column -> column.id() == columnId)
                .flatMap(column -> {
                    try {
                        return Stream.ofNullable(format.format(format.parse(column.type(), text)));
                    } catch (SonmarException e) {
                        return Stream.empty();
                    }
                });
        return Stream.concat(Stream.of(text, text.replaceFirst("^0+(?=\\d+$)", "")), typedTexts)
                .distinct();
    }

    private static MessageDigest appendValue(MessageDigest hash, int columnId, String text) {
        MessageDigest extended = copyHash(hash);
        extended.update(("\0" + columnId + "=" + text).getBytes(StandardCharsets.UTF_16LE));
        return extended;
    }

    private static String formatDigest(MessageDigest hash) {
        return HexFormat.of().formatHex(copyHash(hash).digest());
    }

    private static MessageDigest copyHash(MessageDigest hash) {
        try {
            return (MessageDigest) hash.clone();
        } catch (CloneNotSupportedException e) {
            throw new IllegalStateException(e);
        }
    }
}
