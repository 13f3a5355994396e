package com.sonmar.benchmark.model;

import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.query.Query;

/**
 * An answer with what is needed to check it later. Both progress values are of the query's table.
 *
 * @param acknowledged read before the query was sent
 * @param sent read after the answer arrived
 */
public record Sample(Query query, Answer answer, ObservedCut cut, StreamProgress acknowledged, StreamProgress sent) {
    Table getTable() {
        return query.panel().table();
    }
}
