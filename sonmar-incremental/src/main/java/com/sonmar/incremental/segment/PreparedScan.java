package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.CompiledFragment;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.memory.MemoryBudget;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all scans of one fragment over a store's segments share. Each part is computed on first use. Thread-safe. */
final class PreparedScan {
    private final Fragment fragment;
    private final TableDefinition storeTable;
    private final List<Integer> columns;
    private final RowLookup lookup;
    private final Supplier<ScanPlan> scanPlan;
    private final AtomicReference<@Nullable CompiledFragment> compiledRows = new AtomicReference<>();
    private final AtomicReference<@Nullable CompiledFragment> compiledCells = new AtomicReference<>();

    /** {@code fragment} may have been planned for another definition than {@code storeTable}. */
    PreparedScan(Fragment fragment, TableDefinition storeTable) {
        this.fragment = fragment;
        this.storeTable = storeTable;
        ColumnTranslation translation = new ColumnTranslation(fragment.table(), storeTable);
        columns = translation.translateColumns(fragment.columns());
        lookup = new RowLookup(
                new ScanBounds(translation.translateKeys(fragment.bounds().ranges())));
        scanPlan = Suppliers.memoize(() -> ScanPlan.create(fragment));
    }

    Fragment getFragment() {
        return fragment;
    }

    TableDefinition getStoreTable() {
        return storeTable;
    }

    /** Returns the store's number of each column of the fragment, or {@link SegmentLayout#DROPPED}. */
    List<Integer> getColumns() {
        return columns;
    }

    RowLookup getLookup() {
        return lookup;
    }

    ScanPlan getScanPlan() {
        return scanPlan.get();
    }

    FragmentExecutor createRowExecutor(MemoryBudget memory) {
        return createExecutor(compiledRows, getScanPlan().remainingStages(), fragment.output(), memory);
    }

    /** The scan plan has a {@link CellPlan}. */
    FragmentExecutor createCellExecutor(MemoryBudget memory) {
        CellPlan plan = requireNonNull(getScanPlan().cells().get());
        return createExecutor(compiledCells, plan.stages(), plan.output(), memory);
    }

    /** Only the request that builds the join indexes reserves them. */
    private FragmentExecutor createExecutor(
            AtomicReference<@Nullable CompiledFragment> slot,
            List<Stage> stages,
            FragmentOutput output,
            MemoryBudget memory) {
        CompiledFragment compiled = slot.get();
        if (compiled == null) {
            compiled = new CompiledFragment(stages, output, fragment.context(), memory.createReservation());
            slot.set(compiled);
        }
        return new FragmentExecutor(compiled, memory);
    }
}
