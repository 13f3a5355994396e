package com.sonmar.execution.memory;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cancellation check of loops that do not block. */
public final class Cancellation {
    /** Loops check about once a batch, so this gives time slices of a few milliseconds. */
    private static final int MEAN_CHECKS_PER_YIELD = 64;

    private static final ScopedValue<Listener> CHECK_LISTENER = ScopedValue.newInstance();

    private Cancellation() {}

    /** Is called at each check of one thread, and may pause it. */
    public interface Listener {
        void onCheck();

        /** Returns the factory of further threads' listeners, or null if the computation must stay on this thread. */
        default @Nullable Supplier<Listener> findChildFactory() {
            return null;
        }
    }

    /** Applies {@code function} to the elements, on other threads as far as this thread's listener allows. */
    public static <T, R> List<R> mapConcurrently(List<T> elements, int maxThreadCount, Function<T, R> function) {
        if (!CHECK_LISTENER.isBound() || elements.size() == 1) {
            return TaskGroup.mapConcurrently(elements, maxThreadCount, function);
        }
        Supplier<Listener> childFactory = CHECK_LISTENER.get().findChildFactory();
        return childFactory == null
                ? elements.stream().map(function).toList()
                : TaskGroup.mapConcurrently(
                        elements,
                        maxThreadCount,
                        element -> callWithListener(() -> function.apply(element), childFactory.get()));
    }

    /** Like {@link #mapConcurrently}, for the indexes below {@code taskCount}. */
    public static void runConcurrently(int taskCount, int maxThreadCount, IntConsumer task) {
        mapConcurrently(IntStream.range(0, taskCount).boxed().toList(), maxThreadCount, index -> {
            task.accept(index);
            return index;
        });
    }

    public static <T> T callWithListener(Supplier<T> step, Listener listener) {
        return ScopedValue.where(CHECK_LISTENER, listener).call(step::get);
    }

    /** Runs {@code step}, and calls {@code listener}, which may pause it, at each of this thread's checks. */
    public static void runWithListener(Runnable step, Listener listener) {
        ScopedValue.where(CHECK_LISTENER, listener).run(step);
    }

    /**
     * Throws SQLSTATE 57014 if the current thread is interrupted. A virtual thread also yields now and then, since
     * nothing else stops long queries from occupying every carrier thread.
     */
    public static void checkInterrupted() {
        Futures.checkInterrupted();
        if (CHECK_LISTENER.isBound()) {
            CHECK_LISTENER.get().onCheck();
        }
        if (Thread.currentThread().isVirtual() && ThreadLocalRandom.current().nextInt(MEAN_CHECKS_PER_YIELD) == 0) {
            Thread.yield();
        }
    }
}
