# A quick tier, and the order of the tests

## The problem

The suite took 14.5 minutes on 32 cores, with no shorter form, and seemed to have a slow tail. Its folders, such as `estimation/pipeline` with 99 files, matched no package.

## What was measured

- **The tail is small.** In a run on an overloaded machine, each of 16 workers had 1,230 seconds of tests, and the run took 1,332, of which about 30 are collection. So no order can gain over 5%.
  I had expected more. Only less work, or more workers, would shorten it much, and more workers would crowd the tests of real processes.
- **Little is repeated.** I hashed the Score round of every study in 121 files of statistical tests. Exact repeats took 245 of 4,639 seconds. The largest, of 51 seconds, is now one fixture. No other was over 18.
- **Six files of property tests drew afresh in each run,** and three of those failed any example that took 200 ms. I saw none fail, but any could have. `tests/conftest.py` now seeds them.

## The choice

`tests/durations.json` has each file's seconds. Stealing work split files between workers, each of which then computed the module's fixtures again, and one of those takes over a minute.
So a worker now takes a whole file, the longest first. Whole files alone would leave one of ten minutes, so a file of over 200 seconds is dealt out in parts, and the tests that share a fixture stay in one.

| Longest file in the quick tier | Files | Their seconds, on that overloaded machine |
|--:|--:|--:|
| 5 s | 142 | 183 |
| **8 s** | 174 | 390 |
| 15 s | 206 | 744 |

With the files too short to show in that log, the tier is 2,432 tests. It took 3 minutes 26 seconds on four busy cores, in one run. Choosing by file, and not by test, spares it the collection of the rest.
