package com.sonmar.incremental;

import static com.sonmar.incremental.TableFixture.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.union.Split;
import com.sonmar.union.SplitPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LookupPreloaderTest {
    @Test
    void repeatedLookupReadsNoObjectOfANewSnapshot(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        try (TableFixture tables = new TableFixture(directory, 1 << 26)) {
            tables.appendRows(
                    "orders",
                    LongStream.range(0, 100)
                            .mapToObj(id -> TableFixture.drawRow(random, id, NOW))
                            .toList(),
                    _ -> false);
            Fragment lookup = tables.planView("SELECT sum(amount) FROM orders WHERE id = 7", NOW)
                    .getFragment();
            LookupPreloader preloader = new LookupPreloader(
                    tables.getContext().snapshots().archive(),
                    tables.getContext().splits());
            preloader.recordScan(tables.getCut("orders").entry(), lookup, planSplits(tables, lookup));
            tables.archiveOrders();
            TableCut cut = tables.getCut("orders");

            preloader.preloadLookups(_ -> Optional.of(cut.entry()));

            List<Split> splits = planSplits(tables, lookup);
            Set<String> readPaths = ConcurrentHashMap.newKeySet();
            tables.setRequestListener(readPaths::add);
            List<Batch> rows = new ArrayList<>();
            for (Split split : splits) {
                tables.getContext()
                        .splits()
                        .open(cut.entry(), split, lookup.bounds())
                        .runs()
                        .forEach(run -> run.readRows(lookup.columns(), rows::add));
            }
            assertThat(splits).hasOnlyElementsOfType(Split.File.class);
            assertThat(rows.stream().mapToInt(Batch::rowCount).sum()).isEqualTo(1);
            assertThat(readPaths).isEmpty();
        }
    }

    private static List<Split> planSplits(TableFixture tables, Fragment fragment) {
        TableCut cut = tables.getCut("orders");
        return SplitPlanner.planSplits(
                tables.getContext().snapshots().archive(),
                cut.entry(),
                cut.positions().toList(),
                fragment.bounds());
    }
}
