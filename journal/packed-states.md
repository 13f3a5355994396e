# Packed states

The states of the varied workload are mostly top-N and exact distinct counts, at about 47 bytes a group: 656 MB at 60,000 changes/s and half of the dashboards, with the real windows.
A view that is evicted for lack of memory reads its whole window at each refresh. `StatePacker` keeps some states in the encoding of a checkpoint instead.

[The method](early-steps.md#method) is that of the early steps. These are the top-N and exact panels at 30,000 changes/s, with the real windows and a budget of 530 MB. Each pair ran at the same time.

| Policy | Cores without packing | With | Views computed again, without | With |
| --- | --- | --- | --- | --- |
| The largest tables | 1.00 | 1.97 | 546 | 260 |
| Those refreshed least often, and none within 4 s | 0.78 | 0.59 | 540 | 252 |

The first policy unpacked the company's distinct customers several times a second. The cost of a freed byte follows the refresh rate, and not the size.
A restart costs more with the event rate and unpacking hardly does, but no higher rate was run. Views that are idle for 20 s are packed too; the effect on resident memory was not measured.

## What must fit

The rule above compared only the active tables with three quarters of the budget. Plans, small states, standby copies and the packed states themselves took more than the rest, so
views were evicted while most of the memory was unpacked. The packer now adds up all views, and packs until they are within four fifths of the budget.

Eviction took the views that had never been refreshed first. With a full budget, that was every new view, however small, before its first refresh. Those views, and the standby copies, now each have a tenth of the budget in which
they compete by size and idle time. Beyond it both give way to refreshed views, so a flood of single queries displaces at most that tenth.

[The figures](varied-panels.md#changes) are 32 evictions in place of 3,057. Unpacking took about 5% of the workers' time in that run. It also gave the view a new table, so its mirror on a gateway started over at each refresh;
the packed state now keeps the last reader's cursor, and [the changes since](bugs/rare-composite-panel-transfers-all-groups.md).
