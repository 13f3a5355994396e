package com.sonmar.ingest.append;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Commits small transactions without conditions. One is sent at once unless too many groups of its table and shard are in flight;
 * those that wait share the next group's parts and request. There is no timer. Thread-safe.
 */
public final class GroupCommitter {
    /** One group can be staged while another is committed. More would only be smaller, at the same fixed cost each. */
    private static final int MAX_IN_FLIGHT_COUNT = 2;

    private static final long MAX_MEMBER_BYTES = 256 << 10;
    private static final long MAX_GROUP_BYTES = 2 << 20;
    private static final int SEVERAL_SHARDS = -1;

    private final LogClient log;
    private final Map<Target, MemberQueue> queues = new HashMap<>();

    /** Separate queues keep a shard that is unavailable from delaying the writes to another one. */
    private record Target(long contentVersion, long tableId, int shard) {}

    private record Member(
            List<Part> parts, Map<String, byte[]> outcomesByKey, CompletableFuture<CommitResult> result) {}

    private static final class MemberQueue {
        final Deque<Member> waiting = new ArrayDeque<>();
        int inFlightCount;
    }

    public GroupCommitter(LogClient log) {
        this.log = log;
    }

    public static boolean acceptsParts(List<Part> parts) {
        return !parts.isEmpty() && Part.areUnencoded(parts, MAX_MEMBER_BYTES);
    }

    /** Stages and commits {@code parts}, which {@link #acceptsParts} accepts. After an exception nothing is written. */
    public CommitResult commitParts(long contentVersion, List<Part> parts, Map<String, byte[]> outcomesByKey) {
        Futures.checkInterrupted();
        Part first = parts.getFirst();
        Target target = new Target(
                contentVersion,
                first.table().id(),
                parts.stream().allMatch(part -> part.shard() == first.shard()) ? first.shard() : SEVERAL_SHARDS);
        Member member = new Member(parts, outcomesByKey, new CompletableFuture<>());
        if (enqueueIfBusy(target, member)) {
            return CommitRequests.waitForResult(member.result());
        }
        try {
            return commitGroup(target, List.of(member));
        } finally {
            startNextGroup(target);
        }
    }

    private synchronized boolean enqueueIfBusy(Target target, Member member) {
        MemberQueue queue = queues.computeIfAbsent(target, _ -> new MemberQueue());
        if (queue.inFlightCount == MAX_IN_FLIGHT_COUNT) {
            return queue.waiting.add(member);
        }
        queue.inFlightCount++;
        return false;
    }

    private void startNextGroup(Target target) {
        List<Member> members = takeWaitingMembers(target);
        if (!members.isEmpty()) {
            Thread.startVirtualThread(() -> {
                try {
                    completeMembers(target, members);
                } catch (RuntimeException | Error e) {
                    members.forEach(member -> member.result().completeExceptionally(e));
                } finally {
                    startNextGroup(target);
                }
            });
        }
    }

    /** Returns the group that replaces a completed one. No two of its members have the same idempotency key. */
    private synchronized List<Member> takeWaitingMembers(Target target) {
        MemberQueue queue = requireNonNull(queues.get(target));
        List<Member> members = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        long byteCount = 0;
        while (byteCount < MAX_GROUP_BYTES
                && queue.waiting.peek() instanceof Member next
                && next.outcomesByKey().keySet().stream().allMatch(keys::add)) {
            members.add(queue.waiting.remove());
            byteCount += Part.sumSizes(next.parts());
        }
        if (members.isEmpty() && --queue.inFlightCount == 0) {
            queues.remove(target);
        }
        return members;
    }

    /** A duplicate makes the leader refuse the whole request, so the other members are staged again without its rows. */
    private void completeMembers(Target target, List<Member> members) {
        CommitResult result = commitGroup(target, members);
        List<Member> remaining = new ArrayList<>();
        for (Member member : members) {
            if (result instanceof CommitResult.Duplicate(Map<String, byte[]> knownOutcomes)
                    && member.outcomesByKey().keySet().stream().noneMatch(knownOutcomes::containsKey)) {
                remaining.add(member);
            } else {
                member.result().complete(result);
            }
        }
        if (!remaining.isEmpty()) {
            completeMembers(target, remaining);
        }
    }

    private CommitResult commitGroup(Target target, List<Member> members) {
        CommitRequest.Builder request = CommitRequest.createBuilder(target.contentVersion());
        List<Part> parts = new ArrayList<>();
        for (Member member : members) {
            parts.addAll(member.parts());
            member.outcomesByKey().forEach(request::addOutcome);
        }
        CommitRequests.addWrittenKeys(request, parts);
        return CommitRequests.sendRequest(
                log, request.addParts(PartStager.stageParts(log, parts)).buildRequest());
    }
}
