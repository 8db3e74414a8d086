# NumPy functions of rows, run as one kernel

## The problem

After the integer kernels, a site's time lay in hundreds of short NumPy calls. Each reads and writes whole arrays, some of them branch on every row, and the interpreter's lock is taken between them.
No line had over 5% of the Score of an OMOP cohort with 80 outcomes.

## Options

| Option | Verdict |
|---|---|
| A C twin for each formula | Not built. There are about forty, so the statistics would be written twice, and each change to them would need C |
| Shorter blocks | They keep the arrays in cache, but hold the lock for longer: [the earlier trial](score-pass.md) |
| numexpr or Numba | Neither fixes the order of operations or keeps to our `exp` and `log`, and Numba would bring a compiler to every hospital |
| **Trace the NumPy function, and run its steps on tiles of 256 rows** | Chosen. The function is its own definition, so the logic is written once, and runs unchanged without the C |
