package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class RowSchedulerTest {
    private static final long SMALL_COST = 1000;
    private static final long MEDIUM_COST = 400_000;
    private static final long LARGE_COST = 10_000_000;
    private static final long LONG_JOB_COST = 100_000_000;

    /** Exceeds the number of threads, and the number of jobs that is a backlog. */
    private static final int JOB_COUNT = 2 * (Runtime.getRuntime().availableProcessors() + 8) + 1;

    private final Semaphore taskPermits = new Semaphore(0);
    private final Queue<Thread> callers = new ConcurrentLinkedQueue<>();

    @Test
    void idleSchedulerRunsMediumJobsInlineAndLongJobsInTheBackground() {
        try (RowScheduler scheduler = new RowScheduler()) {
            assertThat(findJobThread(scheduler, MEDIUM_COST)).isSameAs(Thread.currentThread());
            assertThat(findJobThread(scheduler, LONG_JOB_COST).getName()).startsWith("view-start-");
        }
    }

    @Test
    void saturatedSchedulerQueuesAllButSmallJobs() {
        try (RowScheduler scheduler = new RowScheduler();
                TaskGroup jobs = new TaskGroup(Integer.MAX_VALUE)) {
            for (int index = 0; index < JOB_COUNT; index++) {
                startJob(jobs, () -> scheduler.runTasks(LARGE_COST, List.of(this::awaitTaskPermit)));
            }
            assertThat(findJobThread(scheduler, SMALL_COST)).isSameAs(Thread.currentThread());

            Queue<Thread> jobThreads = new ConcurrentLinkedQueue<>();
            startJob(jobs, () -> jobThreads.add(findJobThread(scheduler, LONG_JOB_COST)));
            startJob(jobs, () -> jobThreads.add(findJobThread(scheduler, MEDIUM_COST)));
            assertThat(jobThreads).isEmpty();

            taskPermits.release(JOB_COUNT);
            jobs.awaitCompletion();
            assertThat(jobThreads)
                    .hasSize(2)
                    .allMatch(thread -> thread.getName().matches("view-\\d+"));
        }
    }

    private boolean awaitTaskPermit() {
        taskPermits.acquireUninterruptibly();
        return true;
    }

    /** Returns once the job waits for its tasks, or has ended. */
    private void startJob(TaskGroup jobs, Runnable job) {
        jobs.submit(() -> {
            callers.add(Thread.currentThread());
            job.run();
        });
        while (callers.isEmpty()
                || !List.of(Thread.State.WAITING, Thread.State.TERMINATED)
                        .contains(callers.element().getState())) {
            Futures.sleep(Duration.ofMillis(1));
        }
        callers.remove();
    }

    private static Thread findJobThread(RowScheduler scheduler, long cost) {
        return scheduler.<Thread>runTasks(cost, List.of(Thread::currentThread)).getFirst();
    }
}
