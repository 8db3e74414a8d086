# Two sites held the same patients, who counted twice

The case `one_table_at_two_sites`.

- **How it showed.** Two hospitals each gave their site a whole shared warehouse. The standard error was that of twice the patients.
- **What we did.** Copies' sums differ by the privacy noise alone, which at 10,000 rows is a tenth to a fifth of sampling error. The combiner takes the likelihood ratio
  over the treated count, the events and each arm's covariate means and variances, and asks for 100 times the number of pairs of like size. Each copy's variance then takes its covariance with the others, and a warning names them.
- **Why not a hash of the table or of the identifiers.** Whoever knew all rows but one could guess the last, and local identifiers repeat between hospitals. Nor is a copy set aside:
  the coverage rule has been judged by then, and a false alarm would cost a hospital and not just width.
- **Error rates.** Our first rule, with means alone and 1,000 times all pairs, missed the case in one run of six. In 60 draws like it, the copies' log likelihood ratio
  now has a median of 13.9 (12.6 without the variances) and is at least 5.7, where 4.6 is needed. In 180 sound pairs of one size it is at most -16. One copy is found among 1,000 simulated sites of one size, with no other. The bound of 1% on false alarms
  takes the figures as independent, so it is looser with near-duplicate covariates, or in a trial with arms of fixed size. We did not measure that.
- **Left.** Sites that share only some patients, and sites so small that the noise is as large as sampling error. A copy's `own` interval is as wide as its share of the network's.
- **Test.** `tests/combining/judging/test_same_patients.py`.
