package com.sonmar.log.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.TableKeys;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProposalTest {
    @ParameterizedTest
    @CsvSource({"5000, 3, 3", "4000, 3, 1", "2000, 2, 0", "100, 0, 0"})
    void keysBeyondTheLimitBecomeAllRows(int maxBytes, int expectedConditionCount, int expectedWriteCount) {
        CommitRequest.Builder request = CommitRequest.createBuilder(1);
        for (long tableId = 1; tableId <= 3; tableId++) {
            TableKeys keys = new TableKeys(tableId, new long[100]);
            request.addWrittenKeys(keys).addCondition(new CommitCondition(keys, List.of(7L)));
        }

        byte[] bytes = Proposal.ofRequest(request.buildRequest()).encodeWithin(maxBytes);

        assertThat(bytes).hasSizeLessThanOrEqualTo(maxBytes);
        Proposal decoded = Proposal.decode(bytes);
        assertThat(decoded.conditions())
                .map(Proposal.Condition::sincePositionSum)
                .containsExactly(7L, 7L, 7L);
        assertKeys(decoded.conditions().stream().map(Proposal.Condition::keys).toList(), expectedConditionCount);
        assertKeys(decoded.writtenKeys(), expectedWriteCount);
    }

    private static void assertKeys(List<TableKeys> keys, int expectedHashedCount) {
        assertThat(keys).map(TableKeys::tableId).containsExactly(1L, 2L, 3L);
        assertThat(keys).filteredOn(table -> table.keyHashes() != null).hasSize(expectedHashedCount);
    }
}
