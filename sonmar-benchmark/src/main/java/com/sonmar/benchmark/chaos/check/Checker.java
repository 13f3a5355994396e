package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.History;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Checks a history against one promise. */
public interface Checker {
    /** Returns every checker, by the name of its promise. */
    static Map<String, Checker> createAll(Duration cutRetention, Duration recoveryTimeout) {
        Map<String, Checker> checkers = new LinkedHashMap<>();
        checkers.put("no lost acknowledged write", new LostWriteChecker());
        checkers.put("a delete takes effect once", new SingleDeleteChecker());
        checkers.put("no duplicate", new DuplicateChecker());
        checkers.put("no refused or invented row", new RefusedWriteChecker());
        checkers.put("no partial write", new AtomicWriteChecker());
        checkers.put("transfers are whole and applied once", new AssertionChecker(Assertion.Subject.TRANSFER));
        checkers.put("erasures are whole, final and applied once", new AssertionChecker(Assertion.Subject.ERASURE));
        checkers.put("imports are whole and applied once", new AssertionChecker(Assertion.Subject.IMPORT));
        checkers.put("no value is returned twice", new AssertionChecker(Assertion.Subject.RETURNING));
        checkers.put("the highest version of a key wins", new AssertionChecker(Assertion.Subject.VERSION));
        checkers.put("no stale answer", new StaleReadChecker());
        checkers.put("no partial answer", new PartialAnswerChecker());
        checkers.put("a prefix of every bucket", new PrefixChecker());
        checkers.put("offsets never go backwards", new MonotonicOffsetChecker());
        checkers.put("no revived delete", new RevivedDeleteChecker());
        checkers.put("no lost update", new LostUpdateChecker());
        checkers.put("identical reruns", new RerunChecker(cutRetention));
        checkers.put("sonmar.tier archives earlier writes", new TieringChecker());
        checkers.put("a retry gets the original reply", new AssertionChecker(Assertion.Subject.IDEMPOTENCY));
        checkers.put("the catalog never goes backwards", new AssertionChecker(Assertion.Subject.CATALOG));
        checkers.put(
                "schema changes keep rows, retries and saved cuts",
                new AssertionChecker(Assertion.Subject.SCHEMA_CHANGE));
        checkers.put("all scans of a statement read one cut", new AssertionChecker(Assertion.Subject.SINGLE_CUT));
        checkers.put("no internal error", new InternalErrorChecker());
        checkers.put("progress", new ProgressChecker(recoveryTimeout));
        return checkers;
    }

    /** Passes a description of each violation to {@code violations}. */
    void checkHistory(History history, Consumer<String> violations);
}
