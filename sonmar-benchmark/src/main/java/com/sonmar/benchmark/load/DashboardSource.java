package com.sonmar.benchmark.load;

import java.util.List;

/** Draws the dashboards of one workload. Not thread-safe. */
public interface DashboardSource {
    /** A wallboard refreshes whenever the clock is at a multiple of {@code refreshMicros}; other dashboards are staggered. */
    record Dashboard(List<DashboardPanel> panels, long refreshMicros, boolean isWallboard) {}

    List<Dashboard> createDashboards();

    /** Returns a panel whose shape no earlier panel had. */
    DashboardPanel inventShape();
}
