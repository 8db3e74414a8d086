# Stays that the export closed, and periods that end at the last visit, were trusted

Found by a model tester of exports. Scripts: `stays_closed_at_the_export`, `periods_end_at_last_discharge`.

- **How it showed.** Over 9 days in hospital for 6, and a risk of readmission of 0.34 for 0.20, with no warning.
- **Cause.** Only an end that stands for never was in doubt. And a period's end was taken for censoring that is unrelated to the outcome, though a return is what prolongs it.
- **Fix.** Both are counted in the account of records, so the site sits out and names the cause. Neither true end can be known from the tables, so no answer is guessed.
- **Sound tables.** The first ten long admissions that end on a date are taken for chance. Loss at discharge counts only as far as patients who came back also leave observation with a visit. One patient moves either count by about one.
- **Too strict at first.** Every patient whose follow-up was cut counted whole. A tester's hospitals saw patients every 14 or 60 days, and lost 12% by lot. They sat out, though 0.7.0 had given risks of 0.19 to 0.20 for 0.197. Each patient now counts for half the share of follow-up that was cut. Those hospitals answer, with a warning, and the script's still sit out. The half is a judgement, since the tables do not tell when a patient left.
- **Cost.** A hospital that loses much follow-up in that way must lengthen its periods or accept the fault, before it joins a study of readmission. Other designs are not asked, though such periods can bias them too.
- **Test.** `tests/data/omop/test_doubted_ends.py`
