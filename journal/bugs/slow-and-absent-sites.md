# Three recorded waits and differences, judged against the promises: not changed

Recorded in 0.3.0 by the project's own benchmarks and its outside check. We judged them by reading `scheduling/rounds.py` and `stragglers.py`, and ran nothing new.

- **Under faults, no version of a large study had every site in planning.** A round before Score closes once half of the patients are heard and no healthy site is silent. Over several such rounds with faults throughout, some site is nearly always offline in one.
  The result names it in `missed_planning`. Waiting for every site in every round would make the digest independent of faults, but a study with a coverage rule could then never publish without a dead site.
- **Sites four times slower than their peers are waited for past `wait_s`.** The manual promises to wait for a site that computes at a normal pace. A task is overdue at three times its peers', or nine until half have answered, and then has some seconds of grace.
- **One study of a simulated week waited 882 s beyond its rule.** The logs of that run are gone, so it stays untraced. The manual allows it for a site that is busy with other studies.

The first two have expected failures, in `test_open_verdicts.py` and `tests/coordinator/test_open_limits.py`.
