package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.Positions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ChangeFollowerTest extends StoreFixture {
    @BeforeEach
    void startPolling() {
        tables.pollShards();
        checkQuery(TOTALS, tables.getPositions());
        upsertRecentRows(0, 100);
        checkAllCuts(TOTALS);
        upsertRecentRows(100, 100);
        checkAllCuts(TOTALS);
    }

    @Test
    void readsACommitThatFollowsARequestWithoutAnotherRequest() {
        upsertRecentRows(50, 100);
        tables.waitUntilPolled();

        new ChangeFollower(store, tables::getPositions).followLog();

        assertThat(store.getChanges().getEnd()).isEqualTo(cuts.getLast());
        checkAllCuts(TOTALS);
    }

    @Test
    void answersWithoutAReadIfOnlyOtherTablesHaveChanged() {
        Positions end = store.getChanges().getEnd();
        tables.appendRows("events", List.of(TableFixture.drawRow(random, 1, NOW)), _ -> false);
        cuts.add(tables.getPositions());
        tables.waitUntilPolled();

        checkAllCuts(TOTALS);
        assertThat(store.getChanges().getEnd()).isEqualTo(end);

        upsertRecentRows(50, 100);
        tables.appendRows("events", List.of(TableFixture.drawRow(random, 2, NOW)), _ -> false);
        cuts.add(tables.getPositions());
        tables.waitUntilPolled();
        checkAllCuts(TOTALS);
    }
}
