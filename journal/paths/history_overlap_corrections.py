# Runs at commit d8bc480b.
"""W55: other corrections of the overfitted score, beside a cross-validated lasso on the pooled rows.

Run from the project's root: python -m journal.paths.history_overlap_corrections
"""

import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest.mock import patch

import numpy as np
from scipy.special import expit, logit

from fedeffect.learner.site.sparse.doubts import WithDoubts
from fedeffect.messages.learner.problem import CODE_UNIT
from journal.paths.history_beside_pooled_lasso import lasso, rows
from tests.sparse.test_studies import study_of


def draw(sizes, confounding, seed):
    seen, predict = {}, WithDoubts.predict

    def recording(self, block):
        fitted = predict(self, block)
        score = block.codes[-len(self.sparse.scales)] * self.sparse.scales[0] / CODE_UNIT
        seen[block.codes.tobytes()] = (
            fitted.propensity,
            fitted.calibrated,
            score,
            0 * score + self.sparse.optimism,
        )
        return fitted

    with tempfile.TemporaryDirectory() as folder, patch.object(WithDoubts, "predict", recording):
        study_of(Path(folder), sizes, seed=seed, confounding=confounding)
    fitted, reported, score, optimism = np.hstack(list(seen.values()))
    assert len(score) == sum(sizes)
    parts = [rows(at, size, confounding) for at, size in enumerate(sizes, seed * len(sizes))]
    has, treated, _, _, truth = map(np.concatenate, zip(*parts, strict=False))
    odds = logit(fitted)
    slope = np.polyfit(score, odds, 1)[0]
    pooled = lasso(has, treated)
    candidates = {
        "truth": truth,
        "fitted": fitted,
        "reported": reported,
        "no cap": expit(odds - 0.65 * optimism * score),
        "exact root": expit(odds - (slope - np.sqrt((slope * (slope - optimism)).clip(0))) * score),
        "all optimism": expit(odds - optimism * score),
        "pooled": pooled,
    }
    found = {
        name: [np.sum(abs(e - 0.5) > 0.45), np.sum(abs(e - 0.5) > 0.4)] for name, e in candidates.items()
    }
    is_out = abs(truth - 0.5) > 0.4
    found["rightly trimmed, of the true count"] = [
        is_out[np.argsort(-abs(pooled - 0.5))[: is_out.sum()]].sum()
    ]
    found["slope, optimism"] = [slope, optimism[0]]
    return found


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        for sizes, confounding, draws in (
            ((500,) * 2, 1.4, 18),
            ((500,) * 2, 0, 18),
            ((2500,) * 2, 1.4, 6),
            ((10000,) * 2, 1.4, 3),
        ):
            results = list(pool.map(draw, [sizes] * draws, [confounding] * draws, range(draws)))
            print(sizes, confounding, draws)
            for name in results[0]:
                print(
                    " ",
                    name,
                    np.mean([each[name] for each in results], 0).round(1),
                    np.round(results[0][name], 1),
                    flush=True,
                )
