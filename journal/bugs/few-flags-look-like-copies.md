# Tables of a few flags were taken for copies

**Found by** a tester of 0.7.0, with the script `few_flags_look_like_copies`.

**How it showed.** Four hospitals each had 8,000 patients of their own, with two flags and no identifier. The result said that they hold the same patients, and its standard error doubled.

**Cause.** Where no covariate is a measurement, the fingerprint rests on each row's key. Rows that are alike in every column get the same keys at every site, so any two such tables of one size have nearly the same fingerprint.

**Fix.** In such a study, the sites' arms and their other traits must also differ by no more than noise. Those follow the counts of each kind of row, which is all that can tell these tables apart.

Each row below is 20 networks of six equal hospitals, of which two hold one table.

| Covariates | Rows | Sound sites named | The copy missed |
|---|---|---|---|
| Two flags | 8,000 | 0 | 0 |
| Two flags | 2,000 | 3 | 13 |
| One flag | 8,000 | 6 | 0 |

**What is left** is P57. A table of three flags is eight counts, and two samples of one size often agree in them to within the noise. The way out is for a site to sign like rows by its own name, so that no claim is made. That needs the snapshot to say which keys are those of like rows, which it does not.

**Test.** `test_tables_of_nothing_but_flags_are_no_copies_unless_they_are_one_table`.
