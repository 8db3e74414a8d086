"""W3 in the outside world of about 2,000 patients, whose codes are rare, beside the benchmark's pooled lasso.

Run from the project's root: python -m journal.paths.rare_codes_beside_pooled_lasso
"""

from functools import partial

from benchmarks.accuracy.omop import worlds
from benchmarks.accuracy.omop.__main__ import main

worlds.WORLDS["outside-small"] = partial(worlds._outside, 2600)

if __name__ == "__main__":
    main(["outside-small", "--draws", "40", "--workers", "5"])
