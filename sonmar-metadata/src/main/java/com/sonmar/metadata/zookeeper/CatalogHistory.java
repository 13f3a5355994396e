package com.sonmar.metadata.zookeeper;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.IdleGroup;
import com.sonmar.common.schema.CatalogObject.IdleTables;
import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The stored changes up to one version. Every version from the horizon on has its change, and each table keeps the last
 * change at or behind the horizon, so those versions can be rebuilt. The same holds for the version of a saved cut, until its drop
 * is at or behind the horizon. Immutable.
 */
final class CatalogHistory {
    private static final int MAX_CACHED_VERSIONS = 256;

    private final NavigableMap<Long, CatalogChange> changes;
    private final long horizon;
    private final Catalog latest;

    /** The saved cuts that some version from the horizon on contains, by ID. */
    private final Map<Long, SavedCut> retainedCuts = new HashMap<>();

    private final NavigableMap<Long, IdleTables> idleTablesByVersion = new TreeMap<>();
    private final Cache<Long, Catalog> catalogs =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED_VERSIONS).build();

    CatalogHistory(NavigableMap<Long, CatalogChange> changes, long horizon) {
        this(changes, horizon, applyChanges(Catalog.EMPTY, changes));
    }

    private CatalogHistory(NavigableMap<Long, CatalogChange> changes, long horizon, Catalog latest) {
        this.changes = Collections.unmodifiableNavigableMap(changes);
        this.horizon = horizon;
        this.latest = latest;
        changes.forEach((version, change) -> {
            if (change.edit().object() instanceof SavedCut cut) {
                retainedCuts.put(cut.id(), cut);
            } else if (change.edit().object() instanceof IdleTables idleTables) {
                idleTablesByVersion.put(version, idleTables);
            } else if (version <= horizon) {
                retainedCuts.remove(change.edit().id());
            }
        });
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
        return withChanges(new TreeMap<>(Map.of(latest.getVersion() + 1, change)));
    }

    /** Returns this history with the versions that follow it. */
    CatalogHistory withChanges(NavigableMap<Long, CatalogChange> newChanges) {
        NavigableMap<Long, CatalogChange> extended = new TreeMap<>(changes);
        extended.putAll(newChanges);
        return new CatalogHistory(extended, horizon, applyChanges(latest, newChanges));
    }

    Catalog getCatalog(long version) {
        if (version < 0 || version > latest.getVersion()) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "catalog version %d does not exist; the latest is %d", version, latest.getVersion());
        }
        if (version < horizon && !getBaseVersions().contains(version)) {
            throw Horizon.createExpiredError(version);
        }
        return version == latest.getVersion()
                ? latest
                : catalogs.asMap()
                        .computeIfAbsent(version, _ -> applyChanges(Catalog.EMPTY, changes.headMap(version, true)));
    }

    List<TableHistory> listTableHistories() {
        NavigableSet<Long> baseVersions = getBaseVersions();
        List<TableHistory> histories = new ArrayList<>();
        groupChangesById().forEach((tableId, tableChanges) -> {
            NavigableMap<Long, TableEntry> expired = collectEntries(findUnneededChanges(tableChanges, baseVersions));
            long firstRetained = Objects.requireNonNullElse(tableChanges.floorKey(horizon), horizon);
            NavigableMap<Long, TableEntry> retained = collectEntries(tableChanges.tailMap(firstRetained, true));
            retained.replaceAll((version, entry) -> entry.withIdlePositions(getIdleGroups(Math.max(version, horizon))));
            boolean isIdle = !retained.isEmpty()
                    && retained.firstEntry()
                            .getValue()
                            .findIdleGroup(getIdleGroups(horizon))
                            .isPresent();
            List<TableHistory.SavedEntry> saved = retainedCuts.values().stream()
                    .flatMap(cut -> Optional.ofNullable(tableChanges.floorEntry(cut.catalogVersion()))
                            .map(change -> change.getValue().edit().entry())
                            .map(entry -> new TableHistory.SavedEntry(
                                    entry.withIdlePositions(getIdleGroups(cut.catalogVersion())), cut.positions()))
                            .stream())
                    .toList();
            if (!expired.isEmpty() || !retained.isEmpty() || !saved.isEmpty()) {
                histories.add(new TableHistory(
                        tableId,
                        expired,
                        List.copyOf(retained.values()),
                        saved,
                        isIdle,
                        retained.floorKey(horizon) != null));
            }
        });
        return histories;
    }

    /**
     * Returns, in ascending order, the versions behind the horizon that nothing needs: replaced objects, and removals that
     * hide no stored table entry or needed object.
     */
    List<Long> listObsoleteVersions() {
        NavigableSet<Long> baseVersions = getBaseVersions();
        List<Long> versions = new ArrayList<>();
        for (NavigableMap<Long, CatalogChange> changesOfId : groupChangesById().values()) {
            Set<Long> unneededVersions =
                    findUnneededChanges(changesOfId, baseVersions).keySet();
            boolean hidesChange = false;
            for (Map.Entry<Long, CatalogChange> change :
                    changesOfId.headMap(horizon, false).entrySet()) {
                CatalogEdit edit = change.getValue().edit();
                boolean isObsolete = edit.object() == null
                        ? edit.entry() == null && !hidesChange && !baseVersions.contains(change.getKey())
                        : unneededVersions.contains(change.getKey());
                if (isObsolete) {
                    versions.add(change.getKey());
                } else {
                    hidesChange |= edit.entry() != null || edit.object() != null;
                }
            }
        }
        Collections.sort(versions);
        return versions;
    }

    /** Returns the changes that would remain if {@code version} were both the latest version and the horizon. */
    List<CatalogBackup.Version> listBackupVersions(long version) {
        if (version < horizon) {
            throw Horizon.createExpiredError(version);
        }
        NavigableMap<Long, CatalogChange> remaining = new TreeMap<>(changes.headMap(version, true));
        CatalogHistory advanced = new CatalogHistory(new TreeMap<>(remaining), version);
        advanced.listTableHistories()
                .forEach(table -> remaining.keySet().removeAll(table.expired().keySet()));
        new CatalogHistory(remaining, version).listObsoleteVersions().forEach(remaining::remove);
        return toBackupVersions(remaining);
    }

    /** Leaves out the changes that a restore wrote, which its backup has. */
    List<CommitCopy> copyCommits(long startVersion, long endVersion) {
        Map<Long, NavigableMap<Long, CatalogChange>> commits = new LinkedHashMap<>();
        changes.subMap(startVersion, false, endVersion, true).forEach((version, change) -> {
            if (change.contentVersion() == version && change.commitId() != CatalogRestore.COMMIT_ID) {
                commits.computeIfAbsent(change.commitId(), _ -> new TreeMap<>()).put(version, change);
            }
        });
        return commits.values().stream()
                .map(commit -> new CommitCopy(toBackupVersions(commit), toBackupVersions(findCutChanges(commit))))
                .toList();
    }

    /**
     * Returns the changes of the cuts in {@code commit} that were replaced before it, so that a backup between a cut and its
     * commit lacks them. The later removals of their IDs come with them, or a restore would revive what was dropped.
     */
    private NavigableMap<Long, CatalogChange> findCutChanges(NavigableMap<Long, CatalogChange> commit) {
        NavigableMap<Long, CatalogChange> found = new TreeMap<>();
        for (CatalogChange change : commit.values()) {
            if (!(change.edit().object() instanceof SavedCut cut)) {
                continue;
            }
            for (NavigableMap<Long, CatalogChange> changesOfId :
                    groupChangesById().values()) {
                Map.Entry<Long, CatalogChange> visible = changesOfId.floorEntry(cut.catalogVersion());
                Map<Long, CatalogChange> later =
                        changesOfId.subMap(cut.catalogVersion(), false, commit.firstKey(), false);
                if (visible != null && (!later.isEmpty() || visible.getKey() == cut.catalogVersion())) {
                    found.put(visible.getKey(), visible.getValue());
                    found.putAll(Maps.filterValues(
                            later,
                            other ->
                                    other.edit().entry() == null && other.edit().object() == null));
                }
            }
        }
        return found;
    }

    private static List<CatalogBackup.Version> toBackupVersions(NavigableMap<Long, CatalogChange> changes) {
        return changes.entrySet().stream()
                .map(change -> new CatalogBackup.Version(
                        change.getKey(),
                        change.getValue().contentVersion(),
                        change.getValue().edit()))
                .toList();
    }

    /** Returns the horizon and the saved cuts' versions behind it. Each is rebuilt from the last change of every ID. */
    private NavigableSet<Long> getBaseVersions() {
        NavigableSet<Long> versions = new TreeSet<>(Set.of(horizon));
        retainedCuts.values().forEach(cut -> versions.add(Math.min(horizon, cut.catalogVersion())));
        return versions;
    }

    private List<IdleGroup> getIdleGroups(long version) {
        Map.Entry<Long, IdleTables> entry = idleTablesByVersion.floorEntry(version);
        return entry == null ? List.of() : entry.getValue().groups();
    }

    private Map<Long, NavigableMap<Long, CatalogChange>> groupChangesById() {
        Map<Long, NavigableMap<Long, CatalogChange>> changesById = new TreeMap<>();
        changes.forEach((version, change) -> changesById
                .computeIfAbsent(change.edit().id(), _ -> new TreeMap<>())
                .put(version, change));
        return changesById;
    }

    /** Returns the changes of one ID that no readable version contains. */
    private static NavigableMap<Long, CatalogChange> findUnneededChanges(
            NavigableMap<Long, CatalogChange> changesOfId, NavigableSet<Long> baseVersions) {
        NavigableMap<Long, CatalogChange> unneeded = new TreeMap<>(changesOfId.headMap(baseVersions.last(), true));
        baseVersions.stream()
                .map(changesOfId::floorKey)
                .filter(Objects::nonNull)
                .forEach(unneeded::remove);
        return unneeded;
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

    private static Catalog applyChanges(Catalog base, NavigableMap<Long, CatalogChange> changes) {
        Map.Entry<Long, CatalogChange> last = changes.lastEntry();
        if (last == null) {
            return base;
        }
        return base.withEdits(
                last.getKey(),
                last.getValue().contentVersion(),
                changes.values().stream().map(CatalogChange::edit).toList());
    }
}
