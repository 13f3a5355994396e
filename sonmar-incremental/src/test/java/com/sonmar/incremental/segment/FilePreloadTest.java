package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.incremental.TableFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilePreloadTest {
    private static final long HOUR = 3600 * SECOND;

    @Test
    void preloadReadsOnlyTheFilesOfDemandedTimes(@TempDir Path directory) throws IOException {
        Random random = new Random(1);
        try (TableFixture tables = new TableFixture(directory, 1 << 26)) {
            tables.appendRows(
                    "orders",
                    LongStream.range(0, 240)
                            .mapToObj(id -> TableFixture.drawRow(random, id, NOW - id * HOUR))
                            .toList(),
                    _ -> false);
            List<ArchiveFile> files = tables.archiveOrders();
            StoreSource source = new StoreSource(tables.getContext(), tables.getCut("orders"), List.of(0, 1, 2));
            source.getDemand().recordRequest(List.of(4), NOW - 47 * HOUR, NOW);
            Set<String> readNames = ConcurrentHashMap.newKeySet();
            tables.setRequestListener(path -> readNames.add(getFileName(path)));

            tables.getContext()
                    .changes()
                    .preloadFiles(
                            source.getCut().entry(),
                            source.getShards(),
                            List.of(4),
                            Long.MAX_VALUE,
                            new ChangeSetReader(source, source.getDemand()::getTimes, 0, 0).createSearchFilter(),
                            Supplier::get);

            assertThat(files.stream().filter(file -> readNames.contains(getFileName(file.path()))))
                    .isNotEmpty()
                    .containsExactlyElementsOf(files.stream()
                            .filter(file -> file.sortRange().max() >= NOW - 47 * HOUR)
                            .toList());
        }
    }

    private static String getFileName(String path) {
        return path.substring(path.lastIndexOf('/'));
    }
}
