package com.sonmar.functions.scalar;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class LikePatternTest {
    private final Random random = new Random(1);

    @Test
    void agreesWithARegularExpressionInsideALargerArray() {
        int matchCount = 0;
        for (int trial = 0; trial < 50_000; trial++) {
            String pattern = createText("abé€%%%_", 7);
            String text = createText("abcé€", 30);
            byte[] data = ("ab" + text + createText("abé", 12)).getBytes(StandardCharsets.UTF_8);
            boolean expected = text.matches(pattern.replace("_", ".").replaceAll("%+", ".*"));
            assertThat(new LikePattern(pattern.getBytes(StandardCharsets.UTF_8), false)
                            .matches(data, 2, 2 + text.getBytes(StandardCharsets.UTF_8).length))
                    .as("%s LIKE %s", text, pattern)
                    .isEqualTo(expected);
            matchCount += expected ? 1 : 0;
        }
        assertThat(matchCount).isGreaterThan(5000);
    }

    private String createText(String alphabet, int maxLength) {
        return random.ints(random.nextInt(maxLength + 1), 0, alphabet.length())
                .mapToObj(index -> alphabet.substring(index, index + 1))
                .collect(Collectors.joining());
    }
}
