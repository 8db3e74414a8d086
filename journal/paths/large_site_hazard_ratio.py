# Runs at commit b40cfcde, and at later ones with their own caps.
# ruff: noqa: E501
"""One flat site whose sicker patients are lost sooner, and a drug with no effect. Arguments: rows, draws."""

import sys
import time
import numpy as np
from tests.worlds.wards import run, ward

rows, draws = map(int, sys.argv[1:3])
errors, began = [], time.process_time()
for seed in range(draws):
    site, random = ward(rows, seed), np.random.default_rng([seed, 1])
    event, lost = random.exponential(700 * np.exp(-site["risk"]), (2, rows))
    site |= {"time": np.minimum(event, lost), "event": 1.0 * (event <= lost)}
    found = run(
        {"a": site}, outcome="event", outcome_type="survival", follow_up={"time": "time", "horizon": 365}
    )
    ratio = found.estimate.estimands.hazard_ratio
    errors.append(np.log(ratio.estimate) * 3.92 / np.log(ratio.high / ratio.low))
errors = np.array(errors)
print(
    rows,
    f"{(abs(errors) < 1.96).sum()} of {draws} cover, z {errors.mean():.2f}, rms {np.sqrt(np.mean(errors**2)):.2f}, width {ratio.high - ratio.low:.4f}, {(time.process_time() - began) / draws:.1f} core-s each",
)
