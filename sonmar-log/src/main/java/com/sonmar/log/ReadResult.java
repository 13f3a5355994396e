package com.sonmar.log;

import java.util.List;

/**
 * All matching data entries from the requested position up to {@code nextPosition}, in order. Other tables, and the
 * barriers of releases before 0.4.0, occupy positions too, so {@code entries} can be empty although {@code nextPosition} advanced.
 */
public record ReadResult(List<DataEntry> entries, long nextPosition) {}
