"""How much of RHC's proximal -1.80 days is due to adjusting for the covariates linearly.

python -m journal.paths.rhc_two_stage DATA/rhc/rhc.csv.gz
"""

import sys

import numpy as np
import pandas as pd

from benchmarks.accuracy.real import REFERENCES

NUMBERS = 17  # the leading covariates


def main(path: str) -> None:
    rows, names = pd.read_csv(path, skipinitialspace=True), REFERENCES["rhc-proxies"].study["covariates"]
    linear = pd.get_dummies(rows[[*names, "ninsclas"]], dummy_na=True).to_numpy(float)
    ranks = 2 * rows[names[:NUMBERS]].rank(pct=True).to_numpy() - 1
    values = rows[["t3d30", "pafi1", "paco21", "ph1", "hema1"]].to_numpy(float)
    for degree in (0, 1, 2, 4):
        design = np.column_stack([rows["swang1"] == "RHC", linear, *(ranks**k for k in range(degree + 1))])
        slopes = np.linalg.lstsq(design, values)[0]
        residuals = values - design @ slopes
        products, correlations = residuals.T @ residuals, np.corrcoef(residuals.T)
        effect = slopes[0, 0] - np.linalg.solve(products[1:3, 3:], products[1:3, 0]) @ slopes[0, 3:]
        singular = np.linalg.svd(correlations[1:3, 3:], compute_uv=False).round(3)
        print(f"degree {degree}: plain {slopes[0, 0]:.2f}, proximal {effect:.2f}, singular values {singular}")


if __name__ == "__main__":
    main(*sys.argv[1:])
