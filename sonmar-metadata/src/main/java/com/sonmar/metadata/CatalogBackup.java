package com.sonmar.metadata;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What rebuilds one catalog version and the versions of its saved cuts.
 *
 * @param versions the changes that those versions contain, in ascending order; the last one is the backup's version
 */
public record CatalogBackup(ClusterInfo cluster, List<Version> versions) {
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
                .forEach(change -> merged.put(change.number(), change));
        versions.forEach(change -> merged.put(change.number(), change));
        return new CatalogBackup(cluster, List.copyOf(merged.values()));
    }

    /** Returns this backup with one more content version, whose {@code number} is above all others. */
    public CatalogBackup withEdit(long number, CatalogEdit edit) {
        return new CatalogBackup(
                cluster,
                Stream.concat(versions.stream(), Stream.of(new Version(number, number, edit)))
                        .toList());
    }
}
