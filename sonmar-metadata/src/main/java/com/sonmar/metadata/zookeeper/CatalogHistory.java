package com.sonmar.metadata.zookeeper;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The stored changes up to one version. Every version from the horizon on has its change, and each table keeps the last
 * change at or behind the horizon, so those versions can be rebuilt. Immutable.
 */
final class CatalogHistory {
    private static final int MAX_CACHED_VERSIONS = 256;

    private final NavigableMap<Long, CatalogChange> changes;
    private final long horizon;
    private final Catalog latest;
    private final Cache<Long, Catalog> catalogs =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_VERSIONS).build();

    CatalogHistory(NavigableMap<Long, CatalogChange> changes, long horizon) {
        this.changes = Collections.unmodifiableNavigableMap(changes);
        this.horizon = horizon;
        this.latest = buildCatalog(changes);
    }

    NavigableMap<Long, CatalogChange> getChanges() {
        return changes;
    }

    long getHorizon() {
        return horizon;
    }

    Catalog getLatest() {
        return latest;
    }

    /** Returns this history with one more version. */
    CatalogHistory withChange(CatalogChange change) {
        NavigableMap<Long, CatalogChange> extended = new TreeMap<>(changes);
        extended.put(latest.getVersion() + 1, change);
        return new CatalogHistory(extended, horizon);
    }

    Catalog getCatalog(long version) {
        if (version < 0 || version > latest.getVersion()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "catalog version %d does not exist; the latest is %d", version, latest.getVersion());
        }
        if (version < horizon) {
            throw Horizon.createExpiredError(version);
        }
        return version == latest.getVersion()
                ? latest
                : catalogs.asMap().computeIfAbsent(version, _ -> buildCatalog(changes.headMap(version, true)));
    }

    List<TableHistory> listTableHistories() {
        Map<Long, NavigableMap<Long, CatalogChange>> changesByTable = new TreeMap<>();
        changes.forEach((version, change) -> changesByTable
                .computeIfAbsent(change.edit().id(), _ -> new TreeMap<>())
                .put(version, change));
        List<TableHistory> histories = new ArrayList<>();
        changesByTable.forEach((tableId, tableChanges) -> {
            long firstRetained = Objects.requireNonNullElse(tableChanges.floorKey(horizon), horizon);
            NavigableMap<Long, TableEntry> expired = collectEntries(tableChanges.headMap(firstRetained, false));
            NavigableMap<Long, TableEntry> retained = collectEntries(tableChanges.tailMap(firstRetained, true));
            if (!expired.isEmpty() || !retained.isEmpty()) {
                histories.add(new TableHistory(tableId, expired, List.copyOf(retained.values())));
            }
        });
        return histories;
    }

    /**
     * Returns, in ascending order, the versions behind the horizon that nothing needs: replaced objects, and removals that
     * hide no stored table entry.
     */
    List<Long> listObsoleteVersions() {
        Map<Long, Long> lastVersionsById = new HashMap<>();
        changes.headMap(horizon, true)
                .forEach((version, change) -> lastVersionsById.put(change.edit().id(), version));
        Set<Long> tablesWithEntry = new HashSet<>();
        List<Long> versions = new ArrayList<>();
        changes.headMap(horizon, false).forEach((version, change) -> {
            CatalogEdit edit = change.edit();
            if (edit.entry() != null) {
                tablesWithEntry.add(edit.id());
            } else if (edit.object() == null
                    ? !tablesWithEntry.contains(edit.id())
                    : !version.equals(lastVersionsById.get(edit.id()))) {
                versions.add(version);
            }
        });
        return versions;
    }

    private static NavigableMap<Long, TableEntry> collectEntries(Map<Long, CatalogChange> changes) {
        NavigableMap<Long, TableEntry> entries = new TreeMap<>();
        changes.forEach((version, change) -> {
            TableEntry entry = change.edit().entry();
            if (entry != null) {
                entries.put(version, entry);
            }
        });
        return entries;
    }

    private static Catalog buildCatalog(NavigableMap<Long, CatalogChange> changes) {
        Map.Entry<Long, CatalogChange> last = changes.lastEntry();
        if (last == null) {
            return Catalog.EMPTY;
        }
        return Catalog.EMPTY.withEdits(
                last.getKey(),
                last.getValue().contentVersion(),
                changes.values().stream().map(CatalogChange::edit).toList());
    }
}
