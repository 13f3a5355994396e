package com.sonmar.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.gateway.audit.AuditLog;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitResult;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.Planner;
import com.sonmar.union.Cut;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which cut each statement reads, and that every pin is released. */
class GatewaySessionTest {
    private final CountingResolver resolver = new CountingResolver();
    private final GatewaySession session = new GatewaySession(
            new SessionServices(
                    new Planner(),
                    new QueryAdmission(1, Ticker.systemTicker()),
                    new LoadShedder(Duration.ofSeconds(1), Ticker.systemTicker()),
                    new QueryLog(Duration.ofMinutes(1)),
                    new RecentQueries(InstantSource.system()),
                    AuditLog.DISABLED,
                    new TemporarySchemas(0),
                    resolver,
                    this::runQuery,
                    null,
                    null,
                    null,
                    null,
                    new StatementMetrics(new SimpleMeterRegistry()),
                    new SystemTables(),
                    null,
                    null,
                    null,
                    null,
                    Map.of()),
            User.ADMIN,
            Map.of(),
            null);
    private boolean queryFails;

    /** Gives each fresh cut its round's number as the timestamp. */
    private static final class CountingResolver implements CutResolver {
        private int roundCount;
        private int openPinCount;

        @Override
        public PinnedCut resolveFreshCut() {
            return resolveCut(new Cut(0, List.of(0L), ++roundCount));
        }

        @Override
        public PinnedCut resolveCut(Cut cut) {
            openPinCount++;
            return new PinnedCut() {
                @Override
                public Cut getCut() {
                    return cut;
                }

                @Override
                public Catalog getCatalog() {
                    return Catalog.EMPTY;
                }

                @Override
                public void close() {
                    openPinCount--;
                }
            };
        }

        @Override
        public Catalog getCatalog() {
            return Catalog.EMPTY;
        }

        @Override
        public CommitResult commitSchemaChange(
                Function<Catalog, List<CatalogEdit>> createEdits, Function<Barrier, CommitResult> commitRecord) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void publish(long catalogVersion) {
            throw new UnsupportedOperationException();
        }
    }

    @AfterEach
    void checkPinsAreReleased() {
        session.close();
        assertThat(resolver.openPinCount).isZero();
    }

    @Test
    void describesAndExecutesInOneRoundUnlessInputArrivesBetween() {
        SessionStatement statement = session.parse("SELECT 1").getFirst();
        statement.describe(List.of());
        assertThat(readRoundNumber(statement)).isEqualTo(1);
        assertThat(readRoundNumber(statement)).isEqualTo(2);

        statement.describe(List.of());
        session.onInputExhausted();
        assertThat(resolver.openPinCount).isZero();
        assertThat(readRoundNumber(statement)).isEqualTo(4);
    }

    @Test
    void holdsOneCutInRepeatableRead() {
        executeCommand("BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(List.of(readRoundNumber("SELECT 1"), readRoundNumber("SELECT 2")))
                .containsExactly(1L, 1L);
        assertThat(resolver.openPinCount).isOne();
        executeCommand("COMMIT");
        assertThat(resolver.openPinCount).isZero();
        assertThat(readRoundNumber("SELECT 1")).isEqualTo(2);
    }

    @Test
    void releasesTransactionCutWhenSessionCloses() {
        executeCommand("BEGIN ISOLATION LEVEL REPEATABLE READ");
        readRoundNumber("SELECT 1");
        assertThat(resolver.openPinCount).isOne();
    }

    @Test
    void prefersHintToSessionCut() {
        executeCommand("SET sonmar.cut = '" + new Cut(0, List.of(0L), 100).toToken() + "'");
        assertThat(readRoundNumber("SELECT 1")).isEqualTo(100);
        assertThat(readRoundNumber("SELECT /*+ cut('" + new Cut(0, List.of(0L), 200).toToken() + "') */ 1"))
                .isEqualTo(200);
        assertThat(resolver.roundCount).isZero();
    }

    @Test
    void releasesCutWhenPlanningOrQueryFails() {
        assertThatThrownBy(() -> readRoundNumber("SELECT * FROM missing")).hasMessageContaining("missing");
        queryFails = true;
        assertThatThrownBy(() -> readRoundNumber("SELECT 1")).hasMessage("no worker");
        assertThat(resolver.openPinCount).isZero();
    }

    private BatchStream runQuery(PlanNode plan, PinnedCut cut, QueryOptions options) {
        if (queryFails) {
            throw SqlState.SYSTEM_ERROR.toException("no worker");
        }
        return BatchStream.of(List.of());
    }

    private void executeCommand(String sql) {
        session.parse(sql).getFirst().execute(List.of());
        session.endImplicitTransaction();
    }

    private long readRoundNumber(String sql) {
        return readRoundNumber(session.parse(sql).getFirst());
    }

    private long readRoundNumber(SessionStatement statement) {
        ((StatementResult.Rows) statement.execute(List.of())).batches().readAll();
        return Cut.parseToken(session.getLastCutToken()).timestampMicros();
    }
}
