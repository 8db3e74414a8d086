# Calls can wait over 0.5 s for a paused coordinator: still open

It was a known issue, and has no script. [reads-and-stalls](../reads-and-stalls.md) has the earlier measurements, on separate machines.

**What we tried.** On one machine it did not recur. The longest call in five pauses took 0.45 s, and in six kills of a coordinator's child processes 0.74 s.
With nothing to trace, we found no cause and changed no timer.

**Test.** A test was marked as expected to fail, but often passed, so it could show nothing. It is now the measurement `benchmarks.promises.pauses`, with five times the pauses.
