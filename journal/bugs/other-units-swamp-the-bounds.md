# One site in far larger units set every site's noise

**Found by** the list of known bugs: P7, and the eased test T13.

**How it showed.** The test turns the check of units off, but plain use can pass it too. That check reads whole tables, and one site had thousandfold values only in the cohort's rows.
The result was 183 (70 to 295) for about 1, with every site included.

**The cause.** The agreed quantiles left such a site out, but both histograms of far values counted it. The bounds then reached 9,000, and the noise hid every sound site's effect, so none could outvote it.

**The fix.** Default bounds ignore a site that is in other units and has over 20 times the usual spread, unless the dictionary vouches for the column. Its values are cut, and the interval allows for that, with a warning.
The estimate is then 0.82. **Its interval is thousands wide,** since it still spans the reading in which the site is right.

**Tests:** `test_a_site_in_other_units_does_not_move_the_others_under_default_bounds`, with its mark removed, and `test_other_units_in_the_cohorts_rows_alone_do_not_swamp_the_other_sites`.
