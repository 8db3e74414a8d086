# Runs at commit b40cfcde, and at later ones with their own caps.
# ruff: noqa: E501
"""One flat site, and a secondary outcome that the covariates explain well. Arguments: rows, draws."""

import sys
import time
import numpy as np
from tests.worlds.wards import run, ward

rows, draws = map(int, sys.argv[1:3])
errors, began = [], time.process_time()
for seed in range(draws):
    site = ward(rows, seed)
    site["cost"] = 3 * site["risk"] + np.random.default_rng([seed, 1]).normal(0, 1, rows)
    found = run({"a": site}, secondary_outcomes=["cost"]).estimate
    effect = found.secondary_outcomes["cost"].effect
    errors.append(effect.estimate * 3.92 / (effect.high - effect.low))
errors = np.array(errors)
print(
    rows,
    f"{(abs(errors) < 1.96).sum()} of {draws} cover, rms z {np.sqrt(np.mean(errors**2)):.2f}, width {effect.high - effect.low:.4f}, {(time.process_time() - began) / draws:.1f} core-s each",
)
