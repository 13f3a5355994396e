package com.sonmar.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit of content changes, as its barrier stores it in the log. A restore adds it to an older {@link CatalogBackup}.
 *
 * @param versions the commit's changes, in ascending order
 * @param cutVersions the earlier changes that a cut saved by this commit needs and that such a backup may lack; null if they
 *     exceeded the size of an entry
 */
public record CommitCopy(
        List<CatalogBackup.Version> versions, @Nullable List<CatalogBackup.Version> cutVersions) {
    public long getVersion() {
        return versions.getLast().number();
    }
}
