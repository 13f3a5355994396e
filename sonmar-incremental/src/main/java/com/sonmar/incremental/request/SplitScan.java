package com.sonmar.incremental.request;

import com.sonmar.execution.fragment.Fragment;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Split;
import java.util.List;

/** A fragment to run over some splits of {@code table}. */
public record SplitScan(TableEntry table, Fragment fragment, List<Split> splits) {}
