# At a large site, figures that rest on weights alone had intervals that were too narrow (W4)

**Found by** a benchmark, and on the list of known bugs as W4.

**How it showed.** Of 80 outcomes of 1.9M OMOP patients at one site, 66 covered. It was not peculiar to OMOP. At a flat site of 600,000 rows, a secondary outcome that the covariates explain well covered in 10 of 20 draws.
At one of a million, the hazard ratio covered in 11 of 16.

**Cause.** A site fitted its own effects and balance on about 125 √n rows, censoring on 32,768 an arm, blank outcomes on 65,536, and histories on 500,000. It then weighted every row by those fits.
Their chance errors are those of the few rows, while the interval is that of all. The headline is doubly robust, so it hardly feels them. Secondary outcomes, controls, hazard ratios and curves feel them in full.

**Fix.** Each of those fits reads every row, [a page at a time](../fits-in-pages.md).

**Test.** `tests/learner/test_pages.py`, and `tests/learner/sparse/test_stage.py::test_a_site_of_many_pages_fits_on_all_of_them`.
