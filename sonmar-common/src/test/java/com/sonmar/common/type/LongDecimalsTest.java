package com.sonmar.common.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LongDecimalsTest {
    @Test
    void precisionChangesAtEachPowerOfTen() {
        for (int exponent = 1; exponent < 2000; exponent++) {
            BigInteger power = BigInteger.TEN.pow(exponent);
            assertThat(LongDecimals.getPrecision(new BigDecimal(power.negate(), 7)))
                    .isEqualTo(exponent + 1);
            assertThat(LongDecimals.getPrecision(new BigDecimal(power.subtract(BigInteger.ONE))))
                    .isEqualTo(exponent);
        }
    }

    @Test
    void resultsEqualThoseOfBigDecimal() {
        Random random = new Random(1);
        List<BigDecimal> numbers = new ArrayList<>(List.of(BigDecimal.ONE, BigDecimal.ONE.setScale(900)));
        for (int bitCount : new int[] {0, 10, 70, 3000}) {
            for (int scale : new int[] {-400, 0, 2, 255, 256, 1500}) {
                numbers.add(new BigDecimal(new BigInteger(bitCount, random), scale));
                numbers.add(numbers.getLast().negate());
            }
        }
        for (BigDecimal left : numbers) {
            assertThat(LongDecimals.getPrecision(left)).isEqualTo(left.precision());
            for (BigDecimal right : numbers) {
                assertThat(LongDecimals.addValues(left, right)).isEqualTo(left.add(right));
                assertThat(LongDecimals.compareValues(left, right)).isEqualTo(left.compareTo(right));
                if (right.signum() != 0) {
                    assertThat(LongDecimals.divideValues(left, right, 20, RoundingMode.HALF_UP))
                            .isEqualTo(left.divide(right, 20, RoundingMode.HALF_UP));
                }
            }
        }
    }
}
