package com.sonmar.ingest.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteFixture;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StatementCombinerTest extends WriteFixture {
    @Test
    void canceledMemberReportsAnUnknownOutcomeBecauseItsGroupRunsOn() throws Exception {
        gateway.execute(createLoad(COUNTERS, 1), NO_KEY);
        WriteCommand increment = createIncrement(createEquality(ID, 0));
        FutureTask<SonmarException> member = new FutureTask<>(
                () -> catchThrowableOfType(SonmarException.class, () -> gateway.execute(increment, NO_KEY)));
        CompletableFuture<Boolean> groupCommit = new CompletableFuture<>();
        runBeforeNextCommit(() -> {
            Thread thread = Thread.ofPlatform().start(member);
            while (thread.isAlive() && !isQueued(thread)) {
                Thread.onSpinWait();
            }
            thread.interrupt();
            Futures.getUnchecked(member);
            cluster.commitHandler =
                    request -> cluster.log.commit(request).whenComplete((_, _) -> groupCommit.complete(true));
        });

        gateway.execute(increment, NO_KEY);

        assertThat(member.get().getState()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN);
        groupCommit.get(2, TimeUnit.MINUTES);
        assertThat(readCounters()).isEqualTo(Map.of(0L, 2L));
    }

    private static boolean isQueued(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(StatementCombiner.class.getName()));
    }
}
