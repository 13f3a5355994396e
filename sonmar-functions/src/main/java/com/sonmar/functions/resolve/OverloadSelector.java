package com.sonmar.functions.resolve;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.scalar.ScalarFunction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToIntFunction;

/** Chooses among overloads with fixed parameter types, by the rules of PostgreSQL's manual, sections 10.2 and 10.3. */
final class OverloadSelector {
    private OverloadSelector() {}

    /** Returns the best overloads for {@code kinds}: none if none applies, and several if the call is ambiguous. */
    static List<ScalarFunction> select(List<ScalarFunction> overloads, List<TypeKind> kinds, boolean isOperator) {
        List<ScalarFunction> candidates =
                overloads.stream().filter(overload -> accepts(overload, kinds)).toList();
        if (candidates.size() <= 1) {
            return candidates;
        }
        List<TypeKind> knownKinds = kinds.stream()
                .filter(kind -> kind != TypeKind.UNKNOWN)
                .distinct()
                .toList();
        List<TypeKind> assumedKinds =
                knownKinds.size() == 1 ? Collections.nCopies(kinds.size(), knownKinds.getFirst()) : kinds;
        for (ScalarFunction candidate : candidates) {
            if (getKinds(candidate).equals(isOperator ? assumedKinds : kinds)) {
                return List.of(candidate);
            }
        }
        candidates = keepHighest(candidates, candidate -> countMatches(candidate, kinds, false));
        candidates = keepHighest(candidates, candidate -> countMatches(candidate, kinds, true));
        candidates = selectByUnknownArguments(candidates, kinds);
        List<ScalarFunction> assumed = candidates.stream()
                .filter(candidate -> accepts(candidate, assumedKinds))
                .toList();
        return assumed.size() == 1 ? assumed : candidates;
    }

    private static List<ScalarFunction> selectByUnknownArguments(
            List<ScalarFunction> candidates, List<TypeKind> kinds) {
        List<ScalarFunction> remaining = new ArrayList<>(candidates);
        for (int i = 0; i < kinds.size(); i++) {
            if (kinds.get(i) != TypeKind.UNKNOWN) {
                continue;
            }
            int index = i;
            List<TypeKind> accepted = candidates.stream()
                    .map(candidate -> getKinds(candidate).get(index))
                    .toList();
            if (accepted.contains(TypeKind.TEXT)) {
                remaining.removeIf(candidate -> getKinds(candidate).get(index) != TypeKind.TEXT);
            } else if (accepted.stream().map(TypeCategory::of).distinct().count() > 1) {
                return candidates;
            } else if (accepted.stream().anyMatch(TypeCategory::isPreferred)) {
                remaining.removeIf(candidate ->
                        !TypeCategory.isPreferred(getKinds(candidate).get(index)));
            }
        }
        return remaining.isEmpty() ? candidates : remaining;
    }

    private static int countMatches(ScalarFunction candidate, List<TypeKind> kinds, boolean includesPreferred) {
        int matchCount = 0;
        for (int i = 0; i < kinds.size(); i++) {
            TypeKind parameter = getKinds(candidate).get(i);
            boolean isPreferred =
                    TypeCategory.isPreferred(parameter) && TypeCategory.of(parameter) == TypeCategory.of(kinds.get(i));
            if (parameter == kinds.get(i) || (includesPreferred && isPreferred)) {
                matchCount++;
            }
        }
        return matchCount;
    }

    private static List<ScalarFunction> keepHighest(
            List<ScalarFunction> candidates, ToIntFunction<ScalarFunction> score) {
        int highest = candidates.stream().mapToInt(score).max().orElseThrow();
        return candidates.stream()
                .filter(candidate -> score.applyAsInt(candidate) == highest)
                .toList();
    }

    private static boolean accepts(ScalarFunction overload, List<TypeKind> kinds) {
        List<TypeKind> parameters = overload.parameterKinds();
        if (parameters == null || parameters.size() != kinds.size()) {
            return false;
        }
        for (int i = 0; i < kinds.size(); i++) {
            if (!TypeCoercion.isImplicit(kinds.get(i), parameters.get(i))) {
                return false;
            }
        }
        return true;
    }

    private static List<TypeKind> getKinds(ScalarFunction candidate) {
        return requireNonNull(candidate.parameterKinds());
    }
}
