# How far small sites may borrow

## The problem

No scenario may leave the smallest third of sites with over 1.1 times the error of staying alone. We knew of one miss,
a lone odd site among a few, at about 1.2, and thought it a matter of small networks. A search over site sums, with 3 to
40 sites and ten patterns of true effects, found worse at every size. If the large sites agree exactly and the small
ones stray by two of their standard errors, up or down, the error was 1.6 times their own. The large sites prove that
the spread is nil, no small site is far enough out for the tail, and their mean is no family's.

Errors below are the smallest third's, over that of their own estimates from the same scores. That is a harder rival
than DoubleML at each site, whose error was 6-9% larger in the mildest world.

## What is possible

For m sites with equal errors and a perfect prediction, we solved for the rule with the least error under agreement
whose worst error is 1.09, and set simple rules beside it. Q is the sum of squared z scores, and each t is the largest
allowed (`paths/stein_frontier.py`).

| m | Best rule | Weight min(1, t/Q) | Its square | Its root, which limits the move |
|---|---|---|---|---|
| 1 | 0.64 | 0.80 | 0.87 | 0.72 |
| 2 | 0.40 | 0.48 | 0.66 | 0.58 |
| 4 | 0.19 | 0.21 | 0.28 | 0.44 |
| 13 | 0.02 | 0.02 | 0.02 | 0.17 |

So the bound is nearly free at 40 sites and dear at 6, under any prior. That is why we tried no heavier tail and no
fuller integration over the spread. Limited translation, which method 1 used, is right only for one site.

## What was tried

Each is a limit on the fitted model's move. The first group rests on 30 to 200 draws a scenario, and the second on 160
to 1,000, where the worst is known to about 0.02.

| Limit | Worst | Shared effect: 12 sites | 24 | 40 |
|---|---|---|---|---|
| Method 1: S/6 standard errors | 1.67 | 0.22 | 0.10 | 0.09 |
| t/Q, with Q from the moves | 1.38 | 0.31 | 0.14 | 0.09 |
| t/Q, with Q from the gaps | 1.15 | 0.34 | 0.16 | 0.09 |
| | | | | |
| Method 1 | 1.64 | 0.19 | 0.12 | 0.09 |
| t/Q from the gaps, and 0.4 standard errors always allowed | 1.16 | 0.37 | 0.17 | 0.12 |
| The same with a smaller t | 1.12 | 0.41 | 0.20 | 0.14 |
| (t/Q)^1.4, weighting sites by variance | 1.09 | 0.44 | 0.20 | 0.14 |
| **(t/Q)², weighting them by standard error** | 1.09 | 0.36 | 0.16 | 0.10 |

Q from the moves failed because the tail spares just the sites whose gaps are the evidence. For the same reason the
square does better here than in theory: sparing them is inefficient when all have strayed, and must be paid for.

The loss under agreement comes from rare draws in which Q is large by chance. End to end on `shared`, 75 draws gave 0.12
with no limit and 0.16 with t = 2.1 m - 1.9. We took 2.3 m - 2.5, which gave 0.15, with a worst case of 1.10.

## The result

On fresh draws (90 to 500 a scenario, each figure within about 0.03), method 1 and then method 2:

| Sites | Worst scenario | Shared effect |
|---|---|---|
| 3 | 1.16, 1.11 | 0.68, 0.73 |
| 6 | 1.35, 1.11 | 0.40, 0.64 |
| 9 | 1.50, 1.10 | 0.28, 0.53 |
| 12 | 1.65, 1.08 | 0.16, 0.33 |
| 20 | 1.63, 1.08 | 0.16, 0.27 |
| 40 | 1.57, 1.10 | 0.13, 0.13 |

At 1,000 sites the limit did not bind. The worst scenario is now the benchmark's `strays`. End to end, over 150 draws,
its error is 1.03 ± 0.03 times site-alone, and 1.12 ± 0.03 times the sites' own estimates: at the bound, or a little over.
On `shared` the error is 0.30 ± 0.09 of the meta-analysis's over 40 draws, where it had been 0.20. The target is 0.33.

## What it costs

Under about 20 sites, a third of the meta-analysis error under agreement and 1.1 in every scenario cannot both be had.
We kept the second, since a hospital can forgo a gain more easily than detect a harm.

`borrowed` covered 87% in the worst scenario at 40 sites, and 90% with the limit. Giving a restrained site at least the
variance of the noise that it keeps made that 91%. `effect` does not depend on it.
