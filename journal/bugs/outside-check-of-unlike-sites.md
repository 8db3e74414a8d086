# The outside check had only sites that were coded alike

So it missed every bug that needs a late or refreshed site to differ from the rest. `benchmarks.promises.unlike` has six hospitals
that differ in blanks, levels, units and missing outcomes, and refreshes them with other rows. It checks each version against the
true effect and coverage, and against a new network's digest.

With `--episodes 12 --seed 1`, which is 48 studies:

| Code | Violations |
|---|---|
| 0.3.0 | 56: wrong effects, wrong extract dates and other digests |
| After the fixes to planning, coverage, reuse and late sites | None, in 72 versions and 24 compared digests |
