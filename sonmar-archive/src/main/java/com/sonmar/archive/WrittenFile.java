package com.sonmar.archive;

import com.sonmar.archive.parquet.ColumnStatistics;
import com.sonmar.common.schema.Column;
import java.util.List;

/** An uploaded, uncommitted data file, with the statistics of each of its {@code columns}. */
public record WrittenFile(ArchiveFile file, List<Column> columns, List<ColumnStatistics> statistics) {}
