# Time bounds from any spelling of a condition

## Problem

An incremental view finds the rows whose time condition changed from the bounds of the condition and of its negation, and reads
again every row that both admit. `now() - t < x`, epochs and date arithmetic had no bounds. A day interval had a margin of two days,
truncation one of a whole unit, and a zone conversion one of an hour for four days around each transition.

## Decisions

**Operations from a time to a time are inverted by formula:** casts, zones, truncation, bins and shifts. A join with a calendar
inverts them for up to 100,000 rows, so they must be cheap.

**A number or an interval that is monotone in a time is inverted by a search that evaluates it.** Formulas with outward rounding were
considered. They lose strictness, so `floor(epoch / 60) * 60 < n` would be a minute too wide, and exact ones would repeat the rounding rules
of every numeric type. The search starts at the current time, because `epoch::integer` overflows far from it. For
`extract(epoch FROM now() - t) < 600` it took 28 to 79 µs, and `t < c` took 0.4 to 0.7 µs (CPU time on a busy AMD EPYC host).

## What stays wide

- A bound within an hour plus the change of offset of a transition is wider by that change, and then by a unit if it is truncated.
- `t + interval '1 month'` is not monotone on a month's last day, which up to four days map to.
- `age` is a difference of local times only below 28 days. Its months compare as 30 days, so a longer age has a bound on one side only.
