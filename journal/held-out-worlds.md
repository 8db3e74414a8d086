# Do the intervals hold on worlds that nobody tuned for?

## The problem

The [allowance for bias](sharp-intervals.md) has 18 constants, fitted to 26 worlds. Those include the seven `blind` ones, which were held out for 0.2.0.
Much of the fitting judged coverage as *expected* from the error against the oracle, which needs few draws. So neither the worlds nor the measure
were independent of the rule. Six `unseen` worlds were model-written without sight of the estimator, and run once, after its bits were frozen.

Everything here is from commit `b7d131e`, with seeds from 20000, and coverage is counted. None of the 10,445 draws failed, and nothing was changed
in response. Five small draws and one of 60M rows gave the same bits after the code was moved and tidied. [Accuracy](../docs/accuracy.md) has the commands.

## The targets

| | 0.2.0 | Target | Measured | |
|---|---|---|---|---|
| Profiles at 60M rows, six modifiers: error; median half-width | 0.0043; 0.0171, on the same nine draws | 0.55 and 0.45 of those, with 93% coverage | 0.0020; 0.0047. That is 0.48 and 0.27, with 98.4% | Met |
| Ripples and pockets at 6M rows | 57% in the worst, on the same draws | 90% | 98.7% in the worst | Met |
| `features = 4000` under Gaussian-process confounding | No gain | Less bias, and a test that notices | 0.70 and 0.59 of the default's. With their coefficients set to zero, two tests fail | Met |
| That study at an 8M-row site, on two cores | | 2 minutes, 1 GiB | 19.1 to 24.5 s and 287 MiB at most, in three runs of `meridian` with AVX-512 | Met |
| The median world's width over the oracle's | 2.1 | 1.5 | 1.52; held out, 1.37 | **Missed**, narrowly |
| Coverage: the worst world; the mean | 94.5%; 99.1% | 93%; at most 98.5% | 93.5%; 97.8%. Held out, 95.0%; 97.2% | Met |
| Sites' `effect`; subgroups | 99 to 100% | 93 to 98.5% | 97.8%; 97.1%. Held out, 97.6%; 96.8% | Met |
| RHC's width over its reference's | 1.78 | 1.3 | 1.32, and 1.33 over 20 seeds | **Missed**, narrowly |

The first target was set against 0.0037 and 0.010, from other data. Against those the error is 0.55 and the half-width 0.47, so we ran 0.2.0 on these draws.

## The held-out worlds

Coverage is in percent, over 200 draws of 60,000 rows. Bias, root mean square error and width are relative to the oracle's standard error and width.

| World | Headline | Subgroups | Sites | Profiles | Bias | Width | 60M: covers, of 5 | Error | Width: median, widest |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| unseen-1 | 97.5 | 96.0 | 97.4 |  | 0.65 | 1.55 | 5 | 1.3 | 1.9, 2.1 |
| unseen-2 | 99.0 | 96.8 | 97.8 |  | -0.52 | 1.53 | 5 | 3.5 | 2.8, 3.4 |
| unseen-3 | 97.0 | 95.7 | 97.8 |  | -0.03 | 1.14 | 5 | 2.0 | 1.4, 2.7 |
| unseen-4 | 100.0 | 99.4 | 98.6 |  | -2.08 | 2.77 | 5 | 4.8 | 5.2, 7.3 |
| unseen-5 | 95.0 | 96.9 | 96.9 | 99.7 | 0.45 | 1.22 | 5 | 20.4 | 5.1, 25.6 |
| unseen-6 | 95.0 | 95.7 | 97.3 |  | 0.10 | 1.13 | 5 | 1.2 | 1.6, 1.6 |

The rule carried over: at ordinary size these worlds look like those it was fitted to. **They have now been seen,** so the next change to the rule needs new ones.

## The worlds that were tuned on

The last two columns are the headline's coverage over 50 draws. `bedside` at 60M rows is `meridian`.

| World | Headline | Subgroups | Sites | Profiles | Bias | Width | 60M: covers, of 5 | Error | Width: median, widest | 15,000 rows | 4,800 rows |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| mild | 94.5 | 95.2 | 97.2 | 99.2 | 0.10 | 1.07 | 5 | 0.4 | 1.1, 1.1 | 92 | 96 |
| bedside | 98.0 | 97.2 | 97.5 | 99.8 | -0.43 | 1.42 | 5 | 0.8 | 1.6, 1.7 | 96 | 100 |
| steps | 100.0 | 98.7 | 98.0 | 99.6 | -1.26 | 2.09 | 5 | 0.6 | 1.4, 1.6 | 98 | 90 |
| waves | 99.0 | 97.6 | 97.1 | 99.3 | 0.86 | 1.63 | 5 | 1.3 | 1.3, 1.8 | 100 | 78 |
| products | 96.0 | 96.2 | 97.5 | 99.5 | -0.62 | 1.43 | 5 | 0.6 | 1.8, 2.2 | 100 | 90 |
| layers | 100.0 | 98.3 | 98.3 | 99.9 | 0.04 | 2.03 | 5 | 2.5 | 1.9, 2.4 | 100 | 88 |
| pockets | 100.0 | 99.3 | 98.2 | 100.0 | 2.14 | 2.73 | 4 | 3.0 | 2.4, 3.1 | 100 | 84 |
| warning-score | 93.5 | 95.7 | 97.3 | 99.1 | 1.06 | 1.47 | 5 | 1.0 | 1.3, 1.3 | 98 | 100 |
| mixed-terms | 98.5 | 97.4 | 97.8 | 99.6 | -0.20 | 1.36 | 5 | 1.2 | 1.8, 2.1 | 96 | 80 |
| friedman | 97.5 | 96.2 | 97.5 | 99.5 | 0.30 | 1.31 | 5 | 0.9 | 1.4, 1.5 | 96 | 92 |
| organs | 99.5 | 97.8 | 98.0 |  | -0.07 | 1.43 | 5 | 1.1 | 1.9, 2.2 | 100 | 98 |
| protocols | 98.5 | 97.4 | 97.8 | 99.6 | 0.26 | 1.77 | 4 | 4.1 | 4.2, 6.9 | 92 | 76 |
| blind-1 | 98.5 | 99.1 | 98.0 | 99.9 | 0.74 | 2.47 | 5 | 7.3 | 6.8, 24.8 | 98 | 68 |
| blind-2 | 99.0 | 97.5 | 97.9 |  | 0.25 | 1.93 | 5 | 2.1 | 3.9, 4.3 | 68 | 42 |
| blind-3 | 94.5 | 95.8 | 95.8 | 99.2 | -1.12 | 2.16 | 5 | 2.4 | 3.5, 4.6 | 92 | 58 |
| blind-4 | 97.0 | 95.5 | 97.7 | 99.3 | -0.38 | 1.26 | 5 | 0.9 | 2.1, 2.5 | 96 | 82 |
| blind-5 | 97.0 | 96.8 | 97.7 |  | -0.04 | 1.36 | 5 | 2.9 | 4.0, 5.0 | 96 | 96 |
| blind-6 | 99.0 | 97.9 | 97.0 | 99.7 | 1.28 | 1.91 | 5 | 1.7 | 2.0, 2.0 | 92 | 60 |
| blind-7 | 99.5 | 98.6 | 98.1 |  | 0.30 | 2.07 | 5 | 3.5 | 4.9, 8.1 | 98 | 30 |
| jagged | 97.0 | 95.6 | 97.1 | 90.8 | -0.11 | 1.06 |  |  |  | 100 | 98 |
| heavy-tails | 98.5 | 95.3 | 98.6 | 99.9 | -0.25 | 1.56 |  |  |  | 96 | 100 |
| poor-overlap | 99.0 | 98.1 | 98.9 | 100.0 | -0.32 | 1.23 |  |  |  | 100 | 100 |
| missing | 97.5 | 95.9 | 97.8 | 99.5 | -0.65 | 1.72 |  |  |  | 98 | 100 |
| varied | 96.5 | 96.3 | 97.4 | 98.0 | 0.21 | 1.31 |  |  |  |  |  |
| family | 96.5 | 95.9 | 98.0 | 99.9 | 0.28 | 1.29 |  |  |  |  |  |
| tangle | 99.5 | 99.6 | 98.4 | 91.0 | 0.11 | 4.01 |  |  |  |  |  |

## What we had wrong, and what is left

- **Expected coverage flattered the worst small studies.** It gave 77% at 15,000 rows and 44% at 4,800, and counting gave 68% and 30%. Each count has a
  standard error of 7 points, and the worst of many is low by chance. The means agree. Only 9 of the 49 misses at 15,000 rows had any warning.
- **At 60M rows the intervals are wider than 0.2.0's, and cover no more often.** On its own seeds, 0.2.0 covered 53 of 54 harsh draws at a median width of 1.7, with 9 over 3 and
  the widest 4.5. These cover 88 of 90 at 2.0, with 28 over 3. The gain in sharpness is at ordinary sizes only.
- **Two large draws were far worse than their neighbours:** `blind-1` with seed 20004, and `unseen-5` with seed 20003. Both are 25 times the oracle's width, with errors of 12
  and 46 standard errors. The allowance noticed and covered, but no warning was given. In `unseen-5` nearly every site errs the same way, which points at the shared
  models. We did not look for the cause. One or two draws a world would probably have missed both.
- **One seed says little about a small study.** On the default seed, RHC is 0.2 standard errors from its reference, but 9 of 20 other seeds are over 1. IST's width is 1.46
  of its reference's on the default seed, over the benchmark's limit of 1.3, and 1.19 on average.
- The benchmark's other limits that are missed: pooled DoubleML is 1.5 standard errors away in one draw of `shared`; `censored` covers 99%, over its ceiling of 98%; and the worst
  subgroup or site of three worlds covers 91.5 to 92.5%, which chance alone can explain.
- Not rerun: the peers at 60M rows in any world but `meridian`, the peers in `strays` and the awkward worlds, `shared-thousand`, and the following, which are from earlier commits.
  At 60M rows the error was 0.06 of the better peer's over 18 worlds, for one seed, and not under half of it in five. [Ten sites of 100 rows](small-studies.md) covered a pure interaction
  in 95 to 98% of 63 draws, and a rule that bars some patients from one arm in 68%. On simulated sums with one shared effect, the smallest third of 12 sites had 0.33 of its own error,
  and that of 40 had 0.13.
