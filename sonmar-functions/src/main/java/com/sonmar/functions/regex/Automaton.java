package com.sonmar.functions.regex;

import com.google.common.base.Ascii;
import com.google.common.primitives.Booleans;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.regex.Term.Neighbor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Matches a term with a DFA whose states are built from an NFA when a text first reaches them. It is thread-safe. */
final class Automaton {
    private static final int MAX_NODE_COUNT = 100_000;
    /** Beyond this many cached transitions, each step simulates the NFA, which bounds the memory. */
    private static final int MAX_TRANSITION_COUNT = 16_384;

    private static final int MAX_STATE_COUNT = 512;
    private static final int ACCEPTING_NODE = 0;

    private final List<Node> nodes = new ArrayList<>(List.of(new Node(Term.EMPTY, List.of())));
    private final Map<Position, State> states = new ConcurrentHashMap<>();
    private final AtomicInteger transitionCount = new AtomicInteger();
    private final State[] startStates;

    /** An NFA node, which leads to {@code targets} past one character or an assertion. */
    private record Node(Term test, List<Integer> targets) {}

    private record Position(BitSet nodes, Neighbor previous) {}

    /** Threads may race to store equivalent successors. */
    private final class State {
        private final Position position;
        private final boolean isDead;
        /** Whether a match ends here, by the ordinal of the next character's kind. */
        private final boolean[] accepts = new boolean[Neighbor.values().length];

        private final @Nullable State[] asciiSuccessors = new State[Ascii.MAX + 1];
        private final Map<Integer, State> otherSuccessors = new ConcurrentHashMap<>();
        private final boolean canAccept;

        State(Position position) {
            this.position = position;
            isDead = position.nodes().isEmpty();
            for (Neighbor next : Neighbor.values()) {
                accepts[next.ordinal()] = findClosure(position, next).get(ACCEPTING_NODE);
            }
            canAccept = Booleans.contains(accepts, true);
        }
    }

    Automaton(Term term) {
        BitSet first = new BitSet();
        first.set(addTerm(term, ACCEPTING_NODE));
        startStates = Arrays.stream(Neighbor.values())
                .map(previous -> new State(new Position(first, previous)))
                .toArray(State[]::new);
    }

    /**
     * Offers {@code isFinal} the end of each match from {@code start}, up to {@code limit} in ascending order, until it returns true.
     * Returns the last end that was offered, or -1.
     */
    int visitEnds(String text, int start, int limit, IntPredicate isFinal) {
        Futures.checkInterrupted();
        State state = startStates[getNeighbor(text, start - 1).ordinal()];
        int end = -1;
        int index = start;
        while (!state.isDead) {
            if (state.canAccept && state.accepts[getNeighbor(text, index).ordinal()]) {
                end = index;
                if (isFinal.test(end)) {
                    break;
                }
            }
            if (index >= limit) {
                break;
            }
            int character = text.codePointAt(index);
            index += Character.charCount(character);
            State cached =
                    character <= Ascii.MAX ? state.asciiSuccessors[character] : state.otherSuccessors.get(character);
            state = cached == null ? computeSuccessor(state, character) : cached;
        }
        return end;
    }

    private static Neighbor getNeighbor(String text, int index) {
        return index < 0 || index == text.length() ? Neighbor.NONE : Neighbor.of(text.charAt(index));
    }

    private State computeSuccessor(State state, int character) {
        Futures.checkInterrupted();
        BitSet targets = new BitSet();
        findClosure(state.position, Neighbor.of(character)).stream()
                .mapToObj(nodes::get)
                .filter(node -> node.test() instanceof Term.Characters(IntPredicate members) && members.test(character))
                .forEach(node -> node.targets().forEach(targets::set));
        Position position = new Position(targets, Neighbor.of(character));
        State successor =
                states.size() < MAX_STATE_COUNT ? states.computeIfAbsent(position, State::new) : states.get(position);
        if (successor == null) {
            return new State(position);
        }
        if (character <= Ascii.MAX) {
            state.asciiSuccessors[character] = successor;
        } else if (transitionCount.get() < MAX_TRANSITION_COUNT) {
            transitionCount.incrementAndGet();
            state.otherSuccessors.put(character, successor);
        }
        return successor;
    }

    /** Returns the nodes that {@code position} reaches without consuming a character. */
    private BitSet findClosure(Position position, Neighbor next) {
        BitSet reached = new BitSet();
        Deque<Integer> pending = position.nodes().stream().boxed().collect(Collectors.toCollection(ArrayDeque::new));
        while (!pending.isEmpty()) {
            int index = pending.pop();
            Node node = nodes.get(index);
            if (!reached.get(index)
                    && node.test() instanceof Term.Assertion assertion
                    && assertion.condition().test(position.previous(), next)) {
                pending.addAll(node.targets());
            }
            reached.set(index);
        }
        return reached;
    }

    /** Adds nodes that match {@code term} and then lead to {@code next}, and returns the first. */
    private int addTerm(Term term, int next) {
        return switch (term) {
            case Term.Characters _, Term.Assertion _ -> addNode(term, List.of(next));
            case Term.Choice(List<Term> branches) ->
                addNode(
                        Term.EMPTY,
                        branches.stream().map(branch -> addTerm(branch, next)).toList());
            case Term.Repeat repeat -> addRepeat(repeat, next);
            case Term.Concatenation _ -> {
                // A long literal nests to the left.
                int first = next;
                Term remaining = term;
                while (remaining instanceof Term.Concatenation(Term head, Term rest)) {
                    first = addTerm(rest, first);
                    remaining = head;
                }
                yield addTerm(remaining, first);
            }
        };
    }

    private int addRepeat(Term.Repeat repeat, int next) {
        int first = next;
        if (repeat.maxCount() == Term.UNBOUNDED) {
            List<Integer> targets = new ArrayList<>(List.of(next));
            first = addNode(Term.EMPTY, targets);
            targets.add(addTerm(repeat.body(), first));
        } else {
            for (int count = repeat.minCount(); count < repeat.maxCount(); count++) {
                first = addNode(Term.EMPTY, List.of(addTerm(repeat.body(), first), next));
            }
        }
        for (int count = 0; count < repeat.minCount(); count++) {
            first = addTerm(repeat.body(), first);
        }
        return repeat.maxCount() == 0 ? addNode(Term.EMPTY, List.of(next)) : first;
    }

    private int addNode(Term test, List<Integer> targets) {
        if (nodes.size() == MAX_NODE_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a regular expression expands to more than %d states", MAX_NODE_COUNT);
        }
        nodes.add(new Node(test, targets));
        return nodes.size() - 1;
    }
}
