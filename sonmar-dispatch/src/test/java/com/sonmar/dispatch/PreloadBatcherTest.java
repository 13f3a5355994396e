package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PreloadBatcherTest {
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);

    private final List<String> messages = new ArrayList<>();
    private final List<Runnable> delayedTasks = new ArrayList<>();
    private final PreloadBatcher batcher =
            new PreloadBatcher((worker, batch) -> messages.add(worker.name() + ":" + batch.size()), delayedTasks::add);

    @Test
    void sendsOneMessageToEachWorkerAfterTheDelay() {
        addPreloads("a", 3);
        addPreloads("b", 1);
        assertThat(messages).isEmpty();

        delayedTasks.forEach(Runnable::run);
        assertThat(messages).containsExactly("a:3", "b:1");
    }

    @Test
    void sendsAFullBatchAtOnce() {
        addPreloads("a", PreloadBatcher.MAX_BATCH_SIZE + 2);
        assertThat(messages).containsExactly("a:" + PreloadBatcher.MAX_BATCH_SIZE);

        delayedTasks.forEach(Runnable::run);
        assertThat(messages).containsExactly("a:" + PreloadBatcher.MAX_BATCH_SIZE, "a:2");
    }

    private void addPreloads(String workerName, int count) {
        for (int index = 0; index < count; index++) {
            batcher.addPreload(
                    new Member(workerName, Role.WORKER, 1, "a", ADDRESS, ADDRESS),
                    DeltaFanOutTest.createDelta(LoadPolicy.NON_WAITING));
        }
    }
}
