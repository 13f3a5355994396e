package com.sonmar.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.session.QueryAdmission.Permit;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueryAdmissionTest {
    private static final String SCAN = "SELECT * FROM events";

    private long nowNanos;
    private final QueryAdmission admission = new QueryAdmission(1, new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void eachEndRaisesTheLimitForOneSecond() {
        Permit first = requestPermit(SCAN);
        List<Permit> queued = requestScans(3);
        assertThat(queued).noneMatch(Permit::isGranted);

        advanceSeconds(1);
        finishQuery(first);
        assertThat(queued).extracting(Permit::isGranted).containsExactly(true, true, false);

        advanceSeconds(2);
        Permit last = requestPermit(SCAN);
        finishQuery(queued.getFirst());
        assertThat(List.of(queued.getLast(), last))
                .extracting(Permit::isGranted)
                .containsExactly(true, false);
    }

    @Test
    void onlyFixedCutsOvertakeAnOldBacklog() {
        Permit first = requestPermit(SCAN);
        Permit oldest = requestPermit(SCAN);
        advanceSeconds(9);
        Permit newest = requestPermit(SCAN);
        Permit rerun = admission.requestPermit(QueryAdmission.hashShape(SCAN), false);

        advanceSeconds(2);
        finishQuery(first);

        assertThat(List.of(oldest, rerun, newest)).extracting(Permit::isGranted).containsExactly(true, true, false);
    }

    @Test
    void failedQueryFreesOnlyItsOwnPermit() {
        List<Permit> scans = requestScans(3);

        scans.getFirst().close();

        assertThat(scans.subList(1, 3)).extracting(Permit::isGranted).containsExactly(true, false);
    }

    @Test
    void newStatementBypassesTheQueueOnce() {
        requestScans(2);

        assertThat(List.of(requestPermit("SELECT * FROM orders"), requestPermit("SELECT * FROM orders")))
                .extracting(Permit::isGranted)
                .containsExactly(true, false);
    }

    @Test
    void fastStatementBypassesTheQueueUntilItIsSlow() {
        finishQuery(requestPermit("SELECT 1"));
        requestScans(5);

        Permit bypassing = requestPermit("SELECT 23");
        assertThat(bypassing.isGranted()).isTrue();
        advanceSeconds(1);
        finishQuery(bypassing);
        assertThat(Stream.generate(() -> requestPermit("SELECT 4"))
                        .limit(5)
                        .toList()
                        .getLast()
                        .isGranted())
                .isFalse();
    }

    /** Its next queries would otherwise time out in the queue, so that it could never be fast again. */
    @Test
    void panelThatWasSlowOnceDoesNotWaitBehindAnalysts() {
        Permit slow = requestPermit("SELECT 1");
        advanceSeconds(1);
        finishQuery(slow);
        advanceSeconds(2);
        List<Permit> scans = requestScans(400);
        List<Permit> panels =
                Stream.generate(() -> requestPermit("SELECT 1")).limit(100).toList();
        for (Permit panel : panels) {
            assertThat(panel.isGranted()).isTrue();
            finishQuery(panel);
        }
        assertThat(scans.getLast().isGranted()).isFalse();
    }

    @Test
    void rateOfFastPanelsAdmitsNoAnalysts() {
        for (int index = 0; index < 1000; index++) {
            finishQuery(requestPermit("SELECT 1"));
        }
        assertThat(requestScans(400).stream().filter(Permit::isGranted)).hasSize(2);
    }

    @Test
    void stalledQueryEndsTheBypassOfItsShape() {
        finishQuery(requestPermit(SCAN));
        assertThat(requestScans(3)).allMatch(Permit::isGranted);

        advanceSeconds(4);

        assertThat(requestPermit(SCAN).isGranted()).isFalse();
    }

    @Test
    @Timeout(60)
    void canceledQueryLeavesTheQueueAndNoneWaitsBeyondAMinute() {
        List<Permit> permits = requestScans(5);
        requestPermit(SCAN).close();
        assertThat(admission.getQueuedCount()).isEqualTo(4);

        advanceSeconds(61);
        permits.get(1).waitUntilGranted();

        assertThatThrownBy(permits.getLast()::waitUntilGranted)
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        refusal -> assertThat(refusal.getState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
        assertThat(permits).extracting(Permit::isGranted).containsExactly(true, true, false, false, false);
    }

    private Permit requestPermit(String sql) {
        return admission.requestPermit(QueryAdmission.hashShape(sql), true);
    }

    private static void finishQuery(Permit permit) {
        permit.recordSuccess();
        permit.close();
    }

    private List<Permit> requestScans(int count) {
        return Stream.generate(() -> requestPermit(SCAN)).limit(count).toList();
    }

    private void advanceSeconds(int seconds) {
        nowNanos += Duration.ofSeconds(seconds).toNanos();
    }
}
