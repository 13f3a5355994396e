package com.sonmar.archive;

import com.sonmar.archive.parquet.ColumnStatistics;
import java.util.List;

/** An uploaded, uncommitted data file, with the statistics of each stored column. */
public record WrittenFile(ArchiveFile file, List<ColumnStatistics> statistics) {}
