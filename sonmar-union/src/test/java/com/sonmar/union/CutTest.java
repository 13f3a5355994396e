package com.sonmar.union;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutTest {
    private final Cut cut = new Cut(7, List.of(0L, 127L, 128L, Long.MAX_VALUE), 1_800_000_000_000_000L);

    @Test
    void tokenRoundTrips() {
        assertThat(Cut.parseToken(cut.toToken())).isEqualTo(cut);
    }

    @Test
    void truncatedTokenIsRefused() {
        String token = cut.toToken();
        for (int length = 0; length < token.length(); length++) {
            String prefix = token.substring(0, length);
            assertThatThrownBy(() -> Cut.parseToken(prefix))
                    .isInstanceOfSatisfying(
                            SonmarException.class,
                            e -> assertThat(e.getState()).isEqualTo(SqlState.INVALID_PARAMETER_VALUE));
        }
    }
}
