package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.Archive;
import com.sonmar.archive.erasure.ErasureRequest;
import com.sonmar.archive.erasure.RowIdentities;
import com.sonmar.archive.erasure.RowSelection;
import com.sonmar.archive.erasure.TimeSelection;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.RowValidator;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** An evaluated UPDATE, DELETE or MERGE of an append-only table. Its commit deletes the old rows from the archive, and logs the new ones. */
public final class ErasingWrite implements BufferedWrite {
    private static final long MIN_MEASURED_ROW_COUNT = 1024;

    private final WriteCommand command;
    private final CutEvaluator cut;
    private final WriteMemoryPool.Reservation memory;
    private final @Nullable TableEntry readEntry;

    /** A state of the table in which the stored rows were all present. */
    private ReadVersion checkedVersion;

    private RowSelection storedRows;
    private List<Part> parts;
    private long rowCount;

    private ErasingWrite(
            WriteCommand command, CutEvaluator cut, List<Part> earlierParts, WriteMemoryPool.Reservation memory) {
        this.command = command;
        this.cut = cut;
        this.memory = memory;
        cut.checkTableLayout();
        readEntry = cut.getPinnedCut().getCatalog().findTable(getTable().id()).orElse(null);
        checkedVersion = ReadVersion.of(cut.getPinnedCut(), getTable());
        storedRows = new RowIdentities(getTable());
        parts = earlierParts;
    }

    /** Evaluates {@code command}, all of whose scans see the transaction's earlier writes. {@code earlierParts} are the table's. */
    public static ErasingWrite evaluateStatement(
            WriteCommand command,
            CutEvaluator cut,
            List<Part> earlierParts,
            Archive archive,
            WriteMemoryPool.Reservation memory) {
        ErasingWrite write = new ErasingWrite(command, cut, earlierParts, memory);
        if (command instanceof WriteCommand.Delete delete
                && cut.findReturnedRows() == null
                && write.readEntry instanceof TableEntry entry
                && TimeSelector.selectRows(delete.source(), cut, () -> archive.loadSnapshot(entry))
                        instanceof TimeSelection selection) {
            write.storedRows = selection;
            write.rowCount = selection.rowCount();
        } else {
            write.selectRows();
        }
        return write;
    }

    /** Returns the stored rows that the {@code buffered} writes delete together; nothing if there are none. */
    public static Optional<ErasureRequest> createRequest(BufferedRows buffered) {
        List<ErasingWrite> effective = buffered.listErasingWrites().stream()
                .filter(write -> write.storedRows.getRowCount() > 0)
                .toList();
        if (effective.isEmpty()) {
            return Optional.empty();
        }
        ErasingWrite first = effective.getFirst();
        RowSelection rows = first.storedRows;
        if (effective.size() > 1) {
            RowIdentities all = new RowIdentities(first.getTable());
            effective.forEach(write -> all.addRows(write.getIdentities()));
            rows = all;
        }
        return Optional.of(new ErasureRequest(
                requireNonNull(first.readEntry),
                effective.getLast().cut.getCut().positions(),
                rows,
                first.cut.getUserName()));
    }

    @Override
    public TableDefinition getTable() {
        return cut.getTable();
    }

    /** Returns all of the table's buffered rows after this write: the earlier ones that it keeps, and then its own. */
    @Override
    public List<Part> getParts() {
        return parts;
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns whether {@link #getIdentities} would have to scan the table at the statement's cut. */
    public boolean needsCut() {
        return storedRows instanceof TimeSelection;
    }

    /** Returns the stored rows that it deletes. */
    RowIdentities getIdentities() {
        if (needsCut()) {
            selectRows();
        }
        return (RowIdentities) storedRows;
    }

    /** Returns whether a commit outside the log may have removed one of the stored rows up to {@code later}. */
    boolean needsCheck(PinnedCut later) {
        return storedRows.getRowCount() > 0
                && !checkedVersion.hasSameArchive(
                        later.getCatalog(), getTable(), cut.getServices().archive());
    }

    void markChecked(PinnedCut later) {
        checkedVersion = ReadVersion.of(later, getTable());
    }

    /** With FROM or USING, a join can match a row several times. As in PostgreSQL, one match applies. */
    private void selectRows() {
        TableDefinition table = getTable();
        int identityColumn =
                command instanceof WriteCommand.Delete ? 0 : table.columns().size();
        RowIdentities stored = new RowIdentities(table);
        RoaringBitmap bufferedIndexes = new RoaringBitmap();
        RowValidator validator = new RowValidator(table);
        PartBuilder builder = cut.getServices().createPartBuilder(table, memory);
        WriteMemoryPool.Reservation identityMemory = memory.createChild();
        long[] nextMeasuredCount = {MIN_MEASURED_ROW_COUNT};
        boolean merges = command instanceof WriteCommand.Merge;
        long[] insertedCount = {0};
        cut.runPlan(StatementRows.getSource(command), batch -> {
            long[] identities = ((LongVector) batch.getColumn(identityColumn)).values();
            LongVector times = table.timeColumn() == null ? null : (LongVector) batch.getColumn(identityColumn + 1);
            Batch changes = RowReference.filterRows(batch, row -> {
                if (merges && MergeAction.getAction(batch, row) == MergeAction.INSERT) {
                    insertedCount[0]++;
                    return true;
                }
                boolean isFirstMatch = OverlaidScan.isBufferedIdentity(identities[row])
                        ? bufferedIndexes.checkedAdd(OverlaidScan.getBufferedIndex(identities[row]))
                        : stored.addRow(
                                identities[row],
                                times == null || times.isNull(row) ? Long.MIN_VALUE : times.values()[row]);
                if (merges && !isFirstMatch) {
                    throw KeyedMerge.createRepeatedRowError(table);
                }
                return isFirstMatch;
            });
            Batch newRows = merges
                    ? RowReference.filterRows(changes, row -> MergeAction.getAction(changes, row) != MergeAction.DELETE)
                    : changes;
            if (identityColumn > 0 && newRows.rowCount() > 0) {
                builder.add(validator.validate(new InputRows(newRows, null).withFirstColumns(identityColumn)));
            }
            if (cut.findReturnedRows() != null) {
                cut.addReturnedRows(omitLocation(changes, identityColumn));
            }
            if (stored.getRowCount() >= nextMeasuredCount[0]) {
                nextMeasuredCount[0] = 2 * stored.getRowCount();
                identityMemory.releaseAll();
                identityMemory.reserve(2 * stored.measureSizeInBytes());
            }
        });
        storedRows = stored;
        rowCount = stored.getRowCount() + bufferedIndexes.getLongCardinality() + insertedCount[0];
        parts = Stream.concat(omitRows(parts, bufferedIndexes).stream(), builder.finish().stream())
                .toList();
    }

    /** Returns the new rows, which a DELETE has as NULLs, and then the outputs for RETURNING. */
    private Batch omitLocation(Batch changes, int identityColumn) {
        List<Vector> columns = new ArrayList<>(changes.columns());
        columns.subList(identityColumn, identityColumn + (getTable().timeColumn() == null ? 1 : 2))
                .clear();
        Batch rows = new Batch(columns, changes.rowCount());
        return identityColumn == 0 ? UpdateOrDelete.expandKeys(getTable(), rows) : rows;
    }

    /** Returns {@code parts} without the rows that have {@code indexes} among all of theirs. */
    private List<Part> omitRows(List<Part> parts, RoaringBitmap indexes) {
        List<Part> remaining = new ArrayList<>();
        int nextIndex = 0;
        for (Part part : parts) {
            int firstIndex = nextIndex;
            nextIndex += part.getRowCount();
            if (!indexes.intersects(firstIndex, nextIndex)) {
                remaining.add(part);
                continue;
            }
            int[] keptRows = IntStream.range(0, part.getRowCount())
                    .filter(row -> !indexes.contains(firstIndex + row))
                    .toArray();
            if (keptRows.length > 0) {
                Part.Unencoded kept = Part.Unencoded.create(
                        part.table(), part.shard(), part.getChanges().select(keptRows, keptRows.length));
                remaining.add(part instanceof Part.Encoded ? kept.encode() : kept);
                memory.reserve(remaining.getLast().getSizeInBytes());
            }
        }
        return remaining;
    }
}
