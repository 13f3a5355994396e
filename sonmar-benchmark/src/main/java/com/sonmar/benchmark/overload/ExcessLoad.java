package com.sonmar.benchmark.overload;

import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.MeasuredInterval;

/** What {@code bench overload} sends beside the normal load. */
public interface ExcessLoad {
    /** Sends in a closed loop during {@code interval}, to find the capacity. */
    void measureCapacity(MeasuredInterval interval);

    /** Overloads the cluster during {@code interval}. */
    void sendExcess(MeasuredInterval interval);

    /** Prints what was served and refused in {@code interval}, and returns it as a part of the figure. All load has ended. */
    String printReport(MeasuredInterval interval, Console console);
}
