# One scheduler, and a slow site that keeps its work

Once [answers stand](answers-stand.md), what is left of the wait is in the order of work. The rules for that were spread over a driver that also did the I/O, and two loops of their own for late versions and for studies' ages.
They are now one class, `Scheduler`, which reads memory, is told the time, and gives moves. The driver only takes turns and makes them.
I kept `stragglers.py` as the scheduler's measure of pace. Its rules protect healthy sites from being left out, which would change a study's digest, and fifteen tests pin them.

## The trials

`benchmarks.speed.omop.virtual` runs the OMOP hour with the benchmark's own arrivals, faults and measure.
