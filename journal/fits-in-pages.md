# Fits read every row, a page at a time

In a study of 1.9M OMOP patients at one site, [66 of 80 intervals covered](omop-speed.md#one-site-of-8m-patients). The guess was that the rows which the sparse fit never read kept their confounding. That was not the main cause.

## Finding the cause

At a sixteenth of the size, with the caps cut to match, 76 of 80 covered, so that showed nothing. The full size did. These are the same tables each time, by `paths/large_omop_site.py`:

| Rows of the sparse fit | Of the dense fit and own effects | Of censoring | Differences that cover | Hazard ratios | Mean error of the differences, in standard errors | Core-seconds | MiB |
|---|---|---|--:|--:|--:|--:|--:|
| 500,000 | As before | As before | 76 | 73 | -0.04 | 71 | 764 |
| 500,000 | Caps lifted, up to what memory holds | As before | 66 | 64 | +0.94 | 72 | 1,074 |
| Cap lifted, up to what memory holds | As before | As before | 72 | 69 | +0.70 | 169 | 1,526 |
| The same | Caps lifted, up to what memory holds | As before | 69 | 65 | -0.57 | 181 | 1,619 |
| All, in pages | In pages; own effects on all | As before | 80 | 79 | +0.08 | 175 | 951 |
| **All, in pages** | **In pages; own effects on all** | **All, in pages** | 77 | 75 | +0.01 | 228 | 898 |

Lifting the caps did not help. The error that all outcomes share changed its sign from one setting to the next, which is the mark of chance in a fit and not of confounding. So no one row of that table proves anything.
Flat sites are cheap enough to repeat, and showed it plainly:

| One flat site, with no true effect | Before: cover; usual error in standard errors | After | Width, after over before | Core-seconds |
|---|---|---|--:|---|
| A secondary outcome, 600,000 rows (`paths/large_site_secondary.py`) | 10 of 20; 2.34 | 20 of 20; 0.44 | 0.96 | 2.3, then 2.3 |
| A hazard ratio, 1,000,000 rows (`paths/large_site_hazard_ratio.py`) | 11 of 16; 1.64 | 16 of 16; 0.83 | 1.03 | 3.8, then 6.1 |

Weights that are fitted on the very rows that they weigh cancel those rows' chance imbalance. Fitted on a tenth of the rows, they spread that tenth's imbalance over everyone.

On two new draws of the OMOP study, with 1.58M and 1.34M patients, 72 and 74 of 80 differences covered, and 73 hazard ratios in each. Mean errors were 0.22 and -0.03 standard errors, with spreads of 1.07 and 1.02.
The goal was 73 on both, so **one draw misses it by one.**

## The design

A page is fitted as if it were a site. In the shared rounds its sums are added to the others'. For the site's own models, the pages' coefficients are averaged, which to first order is the fit on all rows.
That takes one pass, and the memory of one page. Holding more rows at once took twice the memory, as the table shows. Pages of equal size failed the test that memory does not grow, so all but the last two are full.

The shared dense models still read a sample of about 500 √n rows, and bridges 400,000 a site. A site's own effects correct the lines on every row, but not each learned term.

## A test that changed

`test_baseline_risks.py::test_every_figure_holds_for_a_replaced_sites_own_risk` asked six intervals to cover on one draw. One end moved from 0.02988 to 0.03034, for a truth of 0.03.
Over 30 draws all six covered in 26 before and 27 after, at the same width. It now asks each to cover in three of four draws, which a figure that covers under 77% of the time passes less often than before.

## Cost

The OMOP study above takes three times the computing once its cohort is compiled, and the design that it keeps on disk is for all rows. Its intervals are a tenth narrower.
One flat site of 8M rows took 211 s for 109, in single runs on a crowded machine, and 376 MiB for 414. Its interval is a quarter narrower.
