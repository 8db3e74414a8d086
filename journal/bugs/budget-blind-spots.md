# Some campaigns pass the privacy budget

**Found by** the project's developers, and recorded as a limit in 0.3.0. It is mended only in part.

**Fixed.** A patient was hidden behind a test that next to nobody meets, such as `cost > 1e6`. A third regression leaves out the values that under 11 patients have (the campaign `a test that one patient meets`). Refusals, controls, close subgroups and a lost record are now charged too.

**Still open,** each with a test in `tests/site/access/test_open_holes.py` that is expected to fail. These were reasoned through, and no fix was built:

| Hole | Why |
|---|---|
| Others who never have the value (`pregnant AND sex = 'm'`) | Taking away the cover of every sum that few patients move would hold ordinary rare outcomes after four studies |
| Analysts who pool their results | One budget for all would let any analyst stop the rest |
| Many extracts average a registration's noise away | Its counts must bound the present table, and the same rows must give the same registration |
| Whoever has the table can work out the noise | The same rows must give the same digest anywhere. `release.site_secret` gives that up |
| The sums for fitting are exact | Noise at each site gave 36% coverage when it was tried for 0.3.0 |

The seconds that a site reports still have no noise. Noise would hide nothing, since the coordinator that sees them also sees when the answer arrives.
