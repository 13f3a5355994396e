package com.sonmar.benchmark.varied;

import java.util.List;
import java.util.SplittableRandom;

/** A seeded sequence of choices. */
final class Choices {
    private final SplittableRandom random;

    Choices(long seed) {
        random = new SplittableRandom(seed);
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    String drawText(String... texts) {
        return texts[random.nextInt(texts.length)];
    }

    /** Both bounds are inclusive. */
    int drawInteger(int min, int max) {
        return random.nextInt(min, max + 1);
    }

    boolean drawBoolean(int truePercentage) {
        return random.nextInt(100) < truePercentage;
    }
}
