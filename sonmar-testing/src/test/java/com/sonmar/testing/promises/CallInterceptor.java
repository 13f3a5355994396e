package com.sonmar.testing.promises;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs an action at a chosen step of a query. The start and the end of each call to a wrapped object are steps. */
final class CallInterceptor {
    private Predicate<String> trigger = _ -> false;
    private Runnable action = () -> {};
    private @Nullable String triggeredStep;

    /** Runs {@code action} once, at the first step, such as "after runCutRound", that {@code trigger} accepts. */
    synchronized void setAction(Predicate<String> trigger, Runnable action) {
        this.trigger = trigger;
        this.action = action;
        triggeredStep = null;
    }

    /** Removes the action, and returns the step at which it ran. */
    synchronized Optional<String> removeAction() {
        trigger = _ -> false;
        return Optional.ofNullable(triggeredStep);
    }

    <T> T wrap(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        if (Thread.currentThread().getName().equals("catalog-adoption")) {
                            return method.invoke(target, arguments);
                        }
                        passStep("before " + method.getName());
                        Object result = method.invoke(target, arguments);
                        if (result instanceof CompletableFuture<?> future) {
                            future.handle((_, _) -> null).join();
                        }
                        passStep("after " + method.getName());
                        return result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    /** Steps on other threads wait for the action. */
    synchronized void passStep(String step) {
        if (triggeredStep == null && trigger.test(step)) {
            triggeredStep = step;
            action.run();
        }
    }
}
