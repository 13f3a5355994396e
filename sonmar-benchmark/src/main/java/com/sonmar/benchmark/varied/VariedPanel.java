package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.query.QueryClass;
import java.time.Duration;

/** A panel whose SQL is a pure function of its shape, the seed of its literals and the time. */
record VariedPanel(Shape shape, long literalSeed) {
    record Shape(Author author, QueryClass queryClass, long seed) {}

    /**
     * What a run's panels need to know about its data and its schedule.
     *
     * @param hourShiftSeconds what is added to the current time before a holiday comparison takes its hour
     * @param denseEdgeWindow the length of a window whose trailing edge is in dense history throughout the run
     * @param orderBound the exclusive upper bound of the keys that are looked up
     */
    record RunParameters(long hourShiftSeconds, Duration denseEdgeWindow, long orderBound) {}

    String writeSql(long timeMicros, RunParameters run) {
        return shape.author.applyStyle(
                RetailGrammar.CLASSES.contains(shape.queryClass)
                        ? new RetailGrammar(this, timeMicros).writeStatement()
                        : new PanelGrammar(this, timeMicros, run).writeStatement());
    }
}
