package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CutPositions;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogSpace;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.logoffload.OffloadedCuts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogTrimmerTest {
    private static final Duration HOUR = Duration.ofHours(1);

    private TieringFixture fixture;
    private OffloadedCuts cuts;

    @BeforeEach
    void storeFiveCuts(@TempDir Path directory) {
        fixture = new TieringFixture(directory, Map.of());
        fixture.stopNode("tiering-1");
        cuts = new OffloadStore(fixture.store, fixture.metadata.getClusterInfo()).getCuts();
        for (int count = 0; count < 5; count++) {
            fixture.log.commitParts(0, new LogPart(0, 1, 1, new byte[1]));
            cuts.writeCut(new CutPositions(fixture.getEndPositions(), 0));
        }
    }

    @AfterEach
    void stopFixture() {
        fixture.close();
    }

    @Test
    void nodeThatGainsTheJobTrimsToTheBackupOfOneIntervalAgo() {
        LogTrimmer trimmer = createTrimmer(HOUR);
        trimmer.runCheck(false);
        assertThat(readTrimPosition()).isZero();

        trimmer.runCheck(true);
        assertThat(readTrimPosition()).isEqualTo(3);
    }

    @Test
    void lowSpaceTrimsAtOnce() {
        LogTrimmer trimmer = createTrimmer(HOUR);
        trimmer.runCheck(true);
        fixture.log.setSpace(LogSpace.LOW);

        trimmer.runCheck(true);
        assertThat(readTrimPosition()).isEqualTo(5);
    }

    @Test
    void idleShardGetsAnEntrySoThatItsFilesAreReplaced() {
        LogTrimmer trimmer = createTrimmer(Duration.ZERO);
        trimmer.runCheck(true);
        trimmer.runCheck(true);

        assertThat(fixture.getEndPositions()).startsWith(6L, 0L);
    }

    private LogTrimmer createTrimmer(Duration maxShardIdleTime) {
        return new LogTrimmer(
                fixture.log,
                cuts,
                positions -> fixture.log.trim(positions).join(),
                new LogTrimmer.Periods(HOUR.multipliedBy(2), HOUR, maxShardIdleTime));
    }

    private long readTrimPosition() {
        return fixture.log.readTrimPosition(0).join();
    }
}
