# Some campaigns pass the privacy budget

**Found by** the project's developers, and recorded as a limit in 0.3.0. It is mended only in part.

**Fixed.** A patient was hidden behind a test that next to nobody meets, such as `cost > 1e6`. A third regression leaves out the values that under 11 patients have (the campaign `a test that one patient meets`). Refusals, controls, close subgroups and a lost record are now charged too.

[Pooled results](analysts-pool-their-results.md), [others who never have the value](patient-hidden-behind-others.md) and [the seconds](seconds-have-no-noise.md) were mended later.

**Still open,** each with a test in `tests/site/access/test_open_holes.py` that is expected to fail. No fix was built for these.

**Many extracts average a registration's noise away.** Its counts must bound the present table, so each is within 44 rows of the truth. Fresh noise averages out. Noise that stays the same cancels between two extracts, which is worse.
A mix leaves the fresh part to average out on each side of a patient's arrival. Repeating the last registration until it stops being a bound tells when a count crosses that bound, and makes an answer depend on a disk's history.
Only a limit on the number of registrations would stop it, and that would keep a hospital's new table out.

**Whoever has the table can work out the noise,** unless `release.site_secret` is set. No default can both prevent that and keep the promise that the same rows give the same digest in any network:
someone with the rows can be such a network. A secret by default would also make a replaced machine decline the studies under way, unless its keys were saved. The reader needs every cell of the table but the few that they try.

**The sums for fitting are exact.** Noise at each site gave 36% coverage when it was tried for 0.3.0. Masks that cancel between sites would hide each site's share, but need keys between sites and a round to recover from every absence,
and would not help a study of one site.
