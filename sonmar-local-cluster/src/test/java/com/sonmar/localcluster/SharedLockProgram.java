package com.sonmar.localcluster;

import java.util.function.BooleanSupplier;

/** Prints how often a synchronized block ran without its lock, on an object that only a lambda has published. */
final class SharedLockProgram {
    private static final int ITERATION_COUNT = 200_000;

    private static volatile BooleanSupplier publishedCheck = () -> false;

    private SharedLockProgram() {}

    static void main() {
        int unlockedCount = 0;
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            unlockedCount += checkNewLock() ? 0 : 1;
        }
        System.out.println("unlocked blocks: " + unlockedCount);
    }

    private static boolean checkNewLock() {
        Object lock = new Object();
        publishWithoutInlining(lock);
        synchronized (lock) {
            return checkWithoutInlining();
        }
    }

    private static void publishWithoutInlining(Object lock) {
        publishedCheck = () -> Thread.holdsLock(lock);
    }

    private static boolean checkWithoutInlining() {
        return publishedCheck.getAsBoolean();
    }
}
