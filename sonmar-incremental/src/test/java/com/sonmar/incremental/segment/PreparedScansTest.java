package com.sonmar.incremental.segment;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.codec.WireCodec;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.DeltaInput;
import com.sonmar.incremental.time.TimeRanges;
import org.junit.jupiter.api.Test;

class PreparedScansTest extends StoreFixture {
    private static final String PANEL = TOTALS + " WHERE t >= now() - interval '1 minute' AND store = 7";

    private final PreparedScans scans = new PreparedScans(1 << 20);

    @Test
    void sharesOneScanBetweenTheWindowsOfAPanelOnAnotherWorker() {
        ViewPlan plan = tables.planView(PANEL, NOW);
        ViewPlan later = plan.panel().bindWindow(TimeRanges.of(NOW, TimeRanges.MAX_TIME), NOW + 60 * SECOND);
        TableDefinition table = plan.getFragment().table();
        DeltaInput laterInput = transferInput(later.createDeltaInput(true));

        assertThat(laterInput.nowMicros()).isEqualTo(NOW + 60 * SECOND);
        assertThat(scans.getOrCreateScan(laterInput, table))
                .isSameAs(scans.getOrCreateScan(transferInput(plan.createDeltaInput(true)), table));
    }

    @Test
    void keepsNoScanOfAFirstStep() {
        ViewPlan plan = tables.planView(PANEL, NOW);
        DeltaInput input = plan.createDeltaInput(false);
        TableDefinition table = plan.getFragment().table();

        assertThat(scans.getOrCreateScan(input, table)).isNotSameAs(scans.getOrCreateScan(input, table));
    }

    @Test
    void translatesTheColumnsAgainAfterAColumnIsDropped() {
        ViewPlan plan = tables.planView(PANEL, NOW);
        DeltaInput input = plan.createDeltaInput(true);
        TableDefinition table = plan.getFragment().table();
        TableDefinition altered = table.withColumns(table.columns().stream()
                .filter(column -> !column.equals(table.columns().get(STORE_COLUMN)))
                .toList());

        assertThat(scans.getOrCreateScan(input, table).getColumns()).contains(STORE_COLUMN);
        assertThat(scans.getOrCreateScan(input, altered).getColumns()).contains(SegmentLayout.DROPPED);
    }

    private static DeltaInput transferInput(DeltaInput input) {
        return WireCodec.decode(WireCodec.encode(input, DeltaInput.class), DeltaInput.class);
    }
}
