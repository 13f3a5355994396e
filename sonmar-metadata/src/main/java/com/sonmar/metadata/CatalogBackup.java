package com.sonmar.metadata;

import com.sonmar.common.schema.CatalogObject.IdleTables;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What rebuilds one catalog version and the versions of its saved cuts.
 *
 * @param versions the changes that those versions contain, in ascending order; the last one is the backup's version
 * @param cut null in a backup of a release without a commit shard, and in that of an empty cluster
 */
public record CatalogBackup(
        ClusterInfo cluster,
        List<Version> versions,
        @Nullable LogCut cut) {
    /**
     * The log at a commit record whose last barrier is the backup's content version.
     *
     * @param needsDisks whether the object store lacks entries before {@code positions}, as it does right after a restore from disks
     */
    public record LogCut(List<Long> positions, List<RegisterCopy> registers, boolean needsDisks) {}

    public CatalogBackup(ClusterInfo cluster, List<Version> versions) {
        this(cluster, versions, null);
    }

    public CatalogBackup withCut(LogCut newCut) {
        return new CatalogBackup(cluster, versions, newCut);
    }

    /** The change that created the catalog version {@code number}. */
    public record Version(long number, long contentVersion, CatalogEdit edit) {}

    public long getVersion() {
        return versions.isEmpty() ? 0 : versions.getLast().number();
    }

    /** Returns the backup's version, or that of one of its saved cuts. */
    public Catalog buildCatalog(long version) {
        List<Version> included =
                versions.stream().filter(change -> change.number() <= version).toList();
        return Catalog.EMPTY.withEdits(
                version,
                included.isEmpty() ? 0 : included.getLast().contentVersion(),
                included.stream().map(Version::edit).toList());
    }

    /** Returns this backup with the {@code commits} that followed it. */
    public CatalogBackup withCommits(Collection<CommitCopy> commits) {
        Map<Long, Version> merged = new TreeMap<>();
        commits.stream()
                .flatMap(commit -> Stream.of(commit.versions(), commit.cutVersions()))
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .forEach(change -> merged.put(change.number(), dropLaterIdleTables(change)));
        versions.forEach(change -> merged.put(change.number(), change));
        return new CatalogBackup(cluster, List.copyOf(merged.values()), cut);
    }

    /**
     * The commits lack most later snapshots. Idle positions from after the backup would name those snapshots, whose IDs new
     * ones reuse, and would omit the backup's. A cut needs none: the backup's snapshots and the log give the same rows.
     */
    private Version dropLaterIdleTables(Version change) {
        return change.number() > getVersion() && change.edit().id() == IdleTables.ID
                ? new Version(change.number(), change.contentVersion(), CatalogEdit.NONE)
                : change;
    }

    /** Returns this backup with one more content version, whose {@code number} is above all others. */
    public CatalogBackup withEdit(long number, CatalogEdit edit) {
        return new CatalogBackup(
                cluster,
                Stream.concat(versions.stream(), Stream.of(new Version(number, number, edit)))
                        .toList(),
                cut);
    }
}
