package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.ingest.mutation.RowLoad.GivenRow;
import com.sonmar.ingest.mutation.RowLoad.NetChange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies the rows that a {@link RowLoad} has for one key, in the order of their versions, to that key's row. */
final class KeyFold {
    private final TableDefinition table;
    private final List<GivenRow> skippedUpdates = new ArrayList<>();

    /** The deletes between the key's last whole row and a partial update of it. */
    private final List<GivenRow> lateDeletes = new ArrayList<>();

    private @Nullable NetChange current;
    private boolean hasChanged;
    private @Nullable Long currentVersion;

    /** The index in the updates of {@code current} at which {@code skippedUpdates} belong: after the merged rows. */
    private int skippedUpdateIndex;

    /** Null if all values of {@code current} have {@code currentVersion}. */
    private @Nullable ColumnVersions columnVersions;

    /** {@code stored} is null if the key has no row, or if neither a partial update nor {@code encodedVersions} needs it. */
    KeyFold(
            TableDefinition table,
            @Nullable RowReference stored,
            @Nullable Long version,
            @Nullable ByteString encodedVersions) {
        this.table = table;
        currentVersion = version;
        if (stored != null) {
            current = new NetChange(new KeyChange(stored.batch(), stored.row(), false), new ArrayList<>());
            columnVersions =
                    encodedVersions == null ? null : ColumnVersions.decode(table, encodedVersions, current::getObject);
        }
    }

    /** {@code version} is null if the table has no version column. */
    void addRow(GivenRow given, @Nullable Long version) {
        int order = version == null || currentVersion == null ? 1 : version.compareTo(currentVersion);
        if (given.findUpdatedColumns() != null) {
            addUpdate(given, version, order);
        } else if (order >= 0) {
            current = new NetChange(given.toChange(), new ArrayList<>());
            hasChanged = true;
            currentVersion = version;
            // A row that equals the stored one would not make the stored column versions void.
            columnVersions =
                    order == 0 && columnVersions != null ? new ColumnVersions(table, requireNonNull(version)) : null;
            discardEarlierChanges();
        } else if (columnVersions != null && version != null && version >= columnVersions.getBaseVersion()) {
            if (given.toChange().isDelete()) {
                lateDeletes.add(given);
            } else {
                mergeLateRow(given, version, columnVersions);
                discardEarlierChanges();
            }
        }
    }

    /** Returns null if no row has an effect. Adds the rows that can neither be applied nor skipped to {@code refusedRows}. */
    @Nullable
    NetChange finishChange(List<GivenRow> refusedRows) {
        refusedRows.addAll(lateDeletes);
        if (!skippedUpdates.isEmpty() && !hasValuesOfSkippedUpdates()) {
            refusedRows.addAll(skippedUpdates);
        } else if (columnVersions != null) {
            // A late whole row must not replace the values that these have confirmed.
            for (GivenRow update : skippedUpdates) {
                hasChanged |= columnVersions.addUpdate(
                        requireNonNull(update.findUpdatedColumns()), update.getVersion(KeyVersions.getColumn(table)));
            }
        }
        return hasChanged ? current : null;
    }

    /** Returns null unless the result of {@link #finishChange} has column versions. */
    @Nullable
    ByteString encodeColumnVersions() {
        return hasChanged && current != null && columnVersions != null
                ? columnVersions.encode(current::getObject)
                : null;
    }

    private void addUpdate(GivenRow given, @Nullable Long version, int order) {
        boolean hasRow = current != null && !current.base().isDelete();
        if (hasRow && order >= 0) {
            requireNonNull(current).updates().add(given);
            hasChanged = true;
            if (version != null) {
                if (columnVersions == null) {
                    columnVersions = new ColumnVersions(table, requireNonNull(currentVersion));
                }
                columnVersions.addUpdate(requireNonNull(given.findUpdatedColumns()), version);
            }
            currentVersion = version;
        } else if (version != null && (hasRow || order > 0)) {
            // Otherwise a delete supersedes the update, or the table has only the order of arrival.
            skippedUpdates.add(given);
        }
    }

    /** Applies those values of the whole row {@code given} that no later partial update has replaced. */
    private void mergeLateRow(GivenRow given, long version, ColumnVersions versions) {
        NetChange target = requireNonNull(current);
        boolean isNewBase = version > versions.getBaseVersion();
        BitSet columns = versions.addWholeRow(version);
        Batch row = given.input().rows().slice(given.row(), given.row() + 1);
        if (isNewBase
                || columns.stream()
                        .anyMatch(column -> !Objects.equals(
                                target.getObject(column), row.getColumn(column).getObject(0)))) {
            target.updates().add(new GivenRow(new InputRows(row, null, new BitSet[] {columns}), 0, given.index()));
            hasChanged = true;
        }
    }

    private void discardEarlierChanges() {
        skippedUpdates.clear();
        lateDeletes.clear();
        skippedUpdateIndex = requireNonNull(current).updates().size();
    }

    /** Returns whether the key ends with a row that {@code skippedUpdates}, before the applied updates, would not have changed. */
    private boolean hasValuesOfSkippedUpdates() {
        if (!(current instanceof NetChange result) || result.base().isDelete()) {
            return false;
        }
        NetChange complete = new NetChange(result.base(), new ArrayList<>(result.updates()));
        complete.updates().addAll(skippedUpdateIndex, skippedUpdates);
        int versionColumn = KeyVersions.getColumn(table);
        return IntStream.range(0, table.columns().size())
                .allMatch(column -> column == versionColumn
                        || Objects.equals(complete.getObject(column), result.getObject(column)));
    }
}
