package com.sonmar.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class RequestMemoryExecutorTest {
    /** The account has 100 KiB, which is room for two requests. */
    @Test
    void rejectsRequestsBeyondAccountLimit() {
        MemoryAccount account = new MemoryTree(400 << 10).getAccount(MemoryUse.HTTP_REQUESTS);
        List<Runnable> requests = new ArrayList<>();
        Executor executor = new RequestMemoryExecutor(requests::add, account, false);
        executor.execute(() -> {});
        executor.execute(() -> {});

        assertThatThrownBy(() -> executor.execute(() -> {})).isInstanceOf(RejectedExecutionException.class);

        requests.forEach(Runnable::run);
        assertThat(account.getUsedBytes()).isZero();
    }
}
