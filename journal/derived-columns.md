# Derived columns, and the checks that they must not get round

## The problem

An age from two dates, a ratio or a diagnosis prefix each needed a new extract at every hospital. Computing them is easy. But the policy, the
coding checks, the bound on an absent site's cohort, the privacy budget and the sites' caches all assumed that a name means one column of the table.

## Where a formula lives

| Option | Why not, or why |
|---|---|
| Substitute each formula's text for its name | Caches stay right with no change. But results, `predict` and modifiers would be keyed by formulas, and a long chain grows exponentially |
| Write the column into the snapshot | A pass and a file for every formula, and snapshots would change between studies |
| **A view over the table, under the analyst's name** | Chosen. Estimators read it as any column. A formula inside a condition is the same thing, named by its own spelling |

The price is that a name no longer identifies values across studies. Files kept for a table are keyed by column or condition, so two studies with
different `old` would have shared a mask and given a wrong cohort silently. `Common.path` adds the study's formulas to any key that mentions a derived
name. Other keys are untouched, so such a study still reuses its plain columns' files, and a study with no formula has the same bytes as before.

## Single precision

Tables hold 1.3 as 1.29999995, so `creatinine - baseline >= 0.3` failed for 1.3 and 1.0: the usual definition of kidney injury, wrong at exactly its
threshold. Rounding the result does not mend it, as the error is already 5e-8 on 0.3. Each operand is therefore taken back to its seven-digit decimal
where that gives the same single, and the result is rounded as a table's number is. Differences of dates are rounded to a millisecond. 300 random
formulas with blanks and zeros agree with SQLite.

## What each check sees

| Check | Sees |
|---|---|
| Policy, identifier, "values behind a matrix" | The sources, in the derived column's role |
| Units | Every source of arithmetic, as if it were an outcome. A raw covariate in pounds is rescaled, but no rescaling mends `a - b`, so the site is refused |
| Codes | Every test inside a formula. For `LIKE`, the commonest matching code stands for the pattern, which catches an ICD-9 site among ICD-10 ones |
| Outcome as covariate | An error only if all of the outcome's sources are adjusted for. Banning any overlap would ban a change from baseline, and any two columns that share an index date |
| Bound | Named conditions written out. Arithmetic is unbounded, which is loose but never too low |

## Formulas aimed at one patient

**The noise's scale follows the data.** A lone extreme outcome is top-coded, but `1e6 * (hiv * (n = 17) + (n = 18))` makes one or two, and the two cases
differ a thousandfold. So for a derived outcome, up to ten extremes count as one. An analyst who pads with exactly ten still gets a yes or no, as the
rule of 11 gives already. I considered refusing an outcome that hangs on few patients. That would drop sites for their outcomes, and the refusal
is itself a yes or no. Bounds declared by the analyst, with noise on that scale, would close it, at a large cost in width for skewed outcomes.

**The budget** asks whose value in a column can move a sum. For a formula, interval arithmetic would answer without looking at values, but
`+ 1e9 * (hiv - hiv)` widens everyone's interval and hides the one patient. The site instead tries other values in the column: five across its range, and
one on each side of each test. Five campaigns written with formulas are held where their plain forms are, after 4
studies for an outcome and by 20 for a cohort, and 60 studies with ordinary formulas are not (`tests/site/access/test_budget.py`).

**Trials alone missed narrow windows.** `ABS(cost - 3.217) + ABS(n - 17) < 1e-5` is false at every value tried, so it swayed nobody and was never charged, as were four other
spellings. Trying the patient's own value too would catch only a right guess, and the hold would then be the answer. So each method is used where it errs safely: the rows that
trials move are the crowd that hides a patient, and the rows that interval arithmetic (`site/access/ranges.py`) cannot rule out are those who may be exposed. Widening everyone's
interval then hides nobody. Taking every formula as unknown would be simpler, but would hold `age + cost >= 0`, which nobody can fail.

That left two limits. A direct test of the column counted as unknown for everyone, so one that is never true (`died = 7 OR ...`) made a crowd of
patients who hide nobody. And two sums that every patient can move, but that differ in how one patient moves them, counted as the same sum.
[A second regression](budget-disguises.md) closes both.

## Left out

Text-valued formulas such as `LEFT(code, 3)` need a coding check of their own, and `CASE` is covered by conditions in arithmetic. A covariate must be
named in `[derived]`, since `"age >= 80"` in a list could also be a column's name.
