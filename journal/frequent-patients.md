# Patients with many rows

## The problem

The noise hides a usual patient, and nobody may add more than 2.5 times the noise to a sum. "Usual" meant the mean number of rows. A tester gave one patient in 200 sixty admissions, and the limits then cut a fifth of the rows in silence:
from [the headline](bugs/frequent-patients-skewed-the-headline.md), from [one arm of a hazard ratio](bugs/frequent-patients-confounded-hazard-ratios.md), and from [the counts](bugs/frequent-patients-shrank-the-counts.md).

## The options

| Option | Verdict |
|---|---|
| One vote for each patient | Not built. The promised effect is that of the rows |
| Keep the limits, and allow for any effect in what they cut | Not built. With a fifth cut, that says nothing |
| Raise the limits and not the noise | Not built. Those patients would show |
| **Raise both, as far as the Census shows a need** | Chosen |

The Census now adds up how far patients' rows go through each doubling, from 1 to 4,096. A doubling counts if it has 12 patients' worth. That gives the true mean, which the Census had cut at 20 rows, and two more figures.
The sampling error that scales the noise grows with the rows' spread, beyond that of patients who return at random. The least noise leaves room for the most rows that patients surely have.

## Trials

These are means of 40 draws at one site. The drug helps most patients by 0.05, and harms the frequent ones by 0.25 unless they are "alike". Each cell is 0.5.0; now.

| Patients | Frequent ones | Headline: bias | Width | Covers | Secondary: bias | Width | Covers |
|--:|---|--:|--:|--:|--:|--:|--:|
| 30,000 | 150, with 60 rows | -0.034; -0.002 | 0.016; 0.023 | 0; 98% | -0.028; -0.008 | 0.030; 0.049 | 8; 80% |
| 30,000 | 30, with 60 rows | -0.010; -0.002 | 0.015; 0.022 | 23; 85% | -0.009; -0.007 | 0.018; 0.030 | 53; 80% |
| 30,000 | 150, with 60 rows, alike | 0.000; 0.000 | 0.013; 0.018 | 95; 98% | 0.000; 0.000 | 0.013; 0.019 | 98; 100% |
| 2,000 | 600, with 4 rows | -0.002; -0.001 | 0.059; 0.058 | 98; 95% | -0.001; -0.002 | 0.075; 0.074 | 100; 98% |

My first least noise followed the rows of the patient whom a usual row belongs to. That is too few where the frequent patients have a twentieth of the rows: the second world covered 63% and 33%.

## A changed test

`test_a_skewed_confounder_leaves_studies_of_many_small_sites_near_the_oracle` failed after the noise was redrawn, at 0.55 for a limit of 0.45. It had one draw of the noise for each of four tables.
Over eight draws, 0.5.0 gives 0.305 (0.19 to 0.41 singly) and this version 0.296 (0.09 to 0.55). It now has four draws, among them the one that failed, with the same tables and limit.

## What it costs

Where the frequent patients are just like the rest, intervals are about 40% wider than they were. The Census does not measure whether they are. By calculation, a test of that would miss differences that bias the headline by 0.8 standard errors, so it was not built.

A handful of patients with far more rows than any others are still cut, since no noise of a useful size hides them.
