package com.sonmar.tiering;

import com.sonmar.log.ShardPositions;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** When a task requested the cuts that its archive does not cover yet. They date a round that ends inside a backlog. Thread-safe. */
final class CutTimes {
    private static final int MAX_CUT_COUNT = 1024;

    /** Of two cuts, the later one has the higher sum of positions. */
    private final NavigableMap<Long, Instant> timesBySum = new TreeMap<>();

    /** {@code positions} include every write that was acknowledged before {@code time}. */
    synchronized void addCut(List<Long> positions, Instant time) {
        timesBySum.put(ShardPositions.getSum(positions), time);
        if (timesBySum.size() > MAX_CUT_COUNT) {
            Iterator<Long> sums = timesBySum.descendingKeySet().iterator();
            for (int index = 0; sums.hasNext(); index++) {
                sums.next();
                if (index % 2 == 1) {
                    sums.remove();
                }
            }
        }
    }

    /** Returns the latest known time before which every acknowledged write is within {@code positions}, and forgets earlier ones. */
    synchronized Optional<Instant> findTime(List<Long> positions) {
        Optional<Map.Entry<Long, Instant>> latest =
                Optional.ofNullable(timesBySum.floorEntry(ShardPositions.getSum(positions)));
        latest.ifPresent(entry -> timesBySum.headMap(entry.getKey()).clear());
        return latest.map(Map.Entry::getValue);
    }
}
