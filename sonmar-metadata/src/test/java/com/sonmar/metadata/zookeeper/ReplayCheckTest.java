package com.sonmar.metadata.zookeeper;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.txn.TxnDigest;
import org.junit.jupiter.api.Test;

class ReplayCheckTest {
    @Test
    void failedRequestAtTheEndOfTheLogDoesNotHideAWrongDigest() {
        DataTree tree = new DataTree();
        assertThatCode(() -> replayLog(tree.getTreeDigest()).checkResult(tree)).doesNotThrowAnyException();
        assertThatThrownBy(() -> replayLog(tree.getTreeDigest() + 1).checkResult(tree))
                .hasMessageContaining("digest");
    }

    /** The second transaction is that of a failed request, which has no digest. */
    private static ReplayCheck replayLog(long treeDigest) {
        ReplayCheck check = new ReplayCheck(() -> 0);
        check.addTransaction(1, new TxnDigest(2, treeDigest));
        check.addTransaction(2, null);
        return check;
    }
}
