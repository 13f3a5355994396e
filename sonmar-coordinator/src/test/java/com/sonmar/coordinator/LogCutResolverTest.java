package com.sonmar.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.CutRound;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.ClusterInfo;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.PinRegistry;
import com.sonmar.union.Cut;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Resolves cuts from an in-memory log and catalog. */
class LogCutResolverTest {
    private static final Duration RETENTION = Duration.ofHours(1);

    private final InMemoryLogClient log = new InMemoryLogClient(2);

    /** By version. */
    private final List<Catalog> catalogs = new ArrayList<>(List.of(Catalog.EMPTY));

    private final Set<Pin> openPins = new HashSet<>();
    private Instant now = Instant.parse("2027-01-01T00:00:00Z");
    private final LogCutResolver resolver = new LogCutResolver(
            new ClusterInfo("cluster", 2),
            createCatalogStore(),
            createPinRegistry(),
            log,
            () -> now,
            RETENTION,
            Duration.ZERO);

    @AfterEach
    void checkThatNoPinLeaks() {
        resolver.close();
        assertThat(openPins).isEmpty();
    }

    @Test
    void adoptsTheVersionOfALaterBarrier() {
        assertThat(takeFreshCut().catalogVersion()).isZero();
        catalogs.add(new Catalog(1, 1, List.of()));
        log.writeBarrier(1).join();

        Cut cut = takeFreshCut();

        CutRound round = log.runCutRound().join();
        assertThat(round.barrierVersion()).isEqualTo(1);
        assertThat(cut.catalogVersion()).isEqualTo(1);
        assertThat(cut.positions()).isEqualTo(round.positions());
    }

    @Test
    void timestampFollowsAnotherClientsClockUnlessThatIsWrong() {
        long localMicros = takeFreshCut().timestampMicros();

        log.setLatestClientMicros(localMicros + 5_000_000);
        assertThat(takeFreshCut().timestampMicros()).isEqualTo(localMicros);
        log.setLatestClientMicros(localMicros + 100_000);
        assertThat(takeFreshCut().timestampMicros()).isEqualTo(localMicros + 100_000);
    }

    @Test
    void findsTheLatestCutShortlyBeforeATime() {
        long firstMicros = takeFreshCut().timestampMicros();
        now = now.plusSeconds(1);
        catalogs.add(new Catalog(1, 1, List.of()));
        log.writeBarrier(1).join();
        resolver.sampleCut();
        now = now.plusSeconds(1);
        resolver.adopt(catalogs.getLast());
        resolver.sampleCut();
        now = now.plusSeconds(60);

        try (PinnedCut first = resolver.resolveTime(firstMicros + 1_999_999);
                PinnedCut second = resolver.resolveTime(firstMicros + 2_000_000)) {
            assertThat(first.getCut().timestampMicros()).isEqualTo(firstMicros);
            assertThat(second.getCut().catalogVersion()).isEqualTo(1);
        }
        assertThatThrownBy(() -> resolver.resolveTime(firstMicros - 1)).hasMessageContaining("has no cut");
        assertThatThrownBy(() -> resolver.resolveTime(firstMicros + 8_000_000)).hasMessageContaining("has no cut");
        assertThatThrownBy(() -> resolver.resolveTime(firstMicros + 63_000_000)).hasMessageContaining("future");
    }

    @Test
    void openCutKeepsItsVersionPinned() {
        try (PinnedCut cut = resolver.resolveFreshCut()) {
            resolver.adopt(new Catalog(2, 0, List.of()));
            resolver.adopt(new Catalog(1, 0, List.of()));

            assertThat(openPins)
                    .extracting(Pin::getVersion)
                    .containsExactlyInAnyOrder(cut.getCut().catalogVersion(), 2L);
        }
        assertThat(openPins).extracting(Pin::getVersion).containsExactly(2L);
    }

    @Test
    void timestampsDoNotFollowTheClockBackwards() {
        Cut first = takeFreshCut();
        now = now.minusSeconds(10);

        assertThat(takeFreshCut().timestampMicros()).isEqualTo(first.timestampMicros());
    }

    @Test
    void oldCutHasItsOwnCatalogUntilItExpires() {
        Cut oldCut = takeFreshCut();
        catalogs.add(new Catalog(1, 1, List.of()));
        resolver.publish(1);
        now = now.plus(RETENTION);
        try (PinnedCut rerun = resolver.resolveCut(oldCut)) {
            assertThat(rerun.getCatalog().getVersion()).isZero();
        }

        now = now.plusMillis(1);

        assertThatThrownBy(() -> resolver.resolveCut(oldCut))
                .hasFieldOrPropertyWithValue("state", SqlState.SNAPSHOT_TOO_OLD);
    }

    @Test
    void retainedCutOutlastsItsTimestamp() {
        Cut oldCut = takeFreshCut();
        now = now.plus(RETENTION.multipliedBy(2));

        try (PinnedCut retained = resolver.resolveRetainedCut(oldCut)) {
            assertThat(retained.getCut()).isEqualTo(oldCut);
        }
    }

    @Test
    void refusesPositionsThatTheLogLacks() {
        Cut cut = takeFreshCut();
        for (List<Long> positions : List.of(List.of(0L, 99L), List.of(0L))) {
            assertThatThrownBy(() -> resolver.resolveCut(new Cut(0, positions, cut.timestampMicros())))
                    .hasFieldOrPropertyWithValue("state", SqlState.INVALID_PARAMETER_VALUE);
        }
    }

    @Test
    void refusesATokenWithAFutureTimestamp() {
        String token = resolver.formatToken(takeFreshCut());
        now = now.minus(Duration.ofMinutes(1));
        resolver.resolveReference(token).close();

        now = now.minusMillis(1);

        assertThatThrownBy(() -> resolver.resolveReference(token).close())
                .hasFieldOrPropertyWithValue("state", SqlState.INVALID_PARAMETER_VALUE);
    }

    @Test
    void refusesTheTokenOfAnotherCluster() {
        Cut cut = takeFreshCut();
        resolver.resolveReference(cut.toToken()).close();
        resolver.resolveReference(resolver.formatToken(cut)).close();
        try (LogCutResolver other = new LogCutResolver(
                new ClusterInfo("other", 2),
                createCatalogStore(),
                createPinRegistry(),
                log,
                () -> now,
                RETENTION,
                Duration.ZERO)) {
            assertThatThrownBy(() ->
                            other.resolveReference(resolver.formatToken(cut)).close())
                    .hasFieldOrPropertyWithValue("state", SqlState.INVALID_PARAMETER_VALUE)
                    .hasMessageContaining("another cluster");
        }
    }

    @Test
    void restoredLogRefusesTheTokensOfItsSiblingAndItsAncestor() {
        Cut cut = takeFreshCut();
        try (LogCutResolver first = createRestoredResolver("first");
                LogCutResolver second = createRestoredResolver("second")) {
            first.resolveReference(first.formatToken(cut)).close();
            assertThatThrownBy(() ->
                            second.resolveReference(first.formatToken(cut)).close())
                    .hasFieldOrPropertyWithValue("state", SqlState.INVALID_PARAMETER_VALUE);
            assertThatThrownBy(() ->
                            second.resolveReference(resolver.formatToken(cut)).close())
                    .hasFieldOrPropertyWithValue("state", SqlState.SNAPSHOT_TOO_OLD);
        }
    }

    private LogCutResolver createRestoredResolver(String logId) {
        ClusterInfo cluster = new ClusterInfo(
                "cluster",
                2,
                logId,
                List.of(0L, 0L),
                List.of(new ClusterInfo.Ancestor("cluster", "cluster", "", false)));
        return new LogCutResolver(
                cluster, createCatalogStore(), createPinRegistry(), log, () -> now, RETENTION, Duration.ZERO);
    }

    @Test
    void timestampsRecoverFromAClockThatWasFarAhead() {
        Cut first = takeFreshCut();
        now = now.plus(Duration.ofDays(365));
        takeFreshCut();
        now = now.minus(Duration.ofDays(365)).plusSeconds(1);

        assertThat(takeFreshCut().timestampMicros()).isEqualTo(first.timestampMicros() + 1_000_000);
    }

    private Cut takeFreshCut() {
        try (PinnedCut cut = resolver.resolveFreshCut()) {
            return cut.getCut();
        }
    }

    private CatalogStore createCatalogStore() {
        return Reflection.newProxy(CatalogStore.class, (_, method, arguments) -> switch (method.getName()) {
            case "readLatest", "getCached" -> catalogs.getLast();
            case "getVersion" -> catalogs.get(Math.toIntExact((Long) arguments[0]));
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    private PinRegistry createPinRegistry() {
        return Reflection.newProxy(PinRegistry.class, (_, method, arguments) -> switch (method.getName()) {
            case "isConnected" -> true;
            case "acquire" -> acquirePin((Long) arguments[0]);
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }

    private Pin acquirePin(long version) {
        Pin pin = new Pin() {
            @Override
            public long getVersion() {
                return version;
            }

            @Override
            public void close() {
                openPins.remove(this);
            }
        };
        openPins.add(pin);
        return pin;
    }
}
