# Profiles, `borrowed` and `whole_network` can cover too seldom

Recorded by the project's own accuracy benchmarks. None is fixed, and each has a test in `tests/estimation/pipeline/test_open_profiles.py` that is expected to fail.

- **Jagged effects.** At 15,000 rows, profiles covered 79% and 85% in two runs of 12 draws, each with a standard error of 4 points. The variance off the basis counts only once
  it is significant. Counting the largest grid's estimate regardless gave 87% against 85%, which is no cure, and was left out. Allowing for all that the rows cannot
  rule out would widen every small study several times: [profile intervals](../profile-intervals.md). No grid reads three modifiers.
- **`borrowed` at a lone odd site.** One small site cannot show that it differs by a standard error or two, so no interval that is narrower than its own can
  cover it whatever the truth. `effect` is the interval that does. The 1.12 times of the world `strays` was not measured again.
- **`whole_network`.** An absent site sends nothing about its effect. Only the outcome's whole range would cover one that is unlike all the others, and a continuous outcome has none.
