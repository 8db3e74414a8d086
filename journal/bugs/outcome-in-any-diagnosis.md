# An outcome was known only for those who had it

Found by a model tester of the study language and clients. Script: `outcome_in_any_diagnosis`.

- **How it showed.** `dx1 LIKE 'I50%' OR dx2 LIKE 'I50%'`, with `dx2` blank for 85%, gave -0.105 (-0.123 to -0.087) for
  -0.03.
- **Cause.** Where one part is blank, an OR is known only if another part holds. The estimator weighted the unknown rows
  as missing at random. The site's check stopped as soon as any row was false.
- **Fix.** `vetting/deciding_blanks.py` looks at each AND and OR behind an outcome or a negative control, within the
  cohort. It counts the patients who are unknown though a recorded value of theirs could have decided the answer. If
  they are over 2% of that answer's patients, and pass the noisy threshold in patients, the site refuses, and names the
  column and two remedies. Patients with no part recorded are merely lost, and do not count.
- **Test.** `tests/cohort/vetting/test_meant_conditions.py`
- **Cost.** Such a study must say what a blank means. Below 2% it runs, and its effect may be off by about that share of
  itself. Each such outcome costs a pass over at most about 262,144 cohort rows.
- **What failed.** Counting the events that were known in spite of a blank was the first idea. It would miss rare
  outcomes, and would choose sites by their events. Checking the whole table would have barred the remedy `dx2 IS NOT
  NULL` in the cohort.
