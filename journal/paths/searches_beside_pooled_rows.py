"""W5, W12 and W14 beside cross-fitted, gradient-boosted AIPW on the pooled rows.

Run from the project's root: python -m journal.paths.searches_beside_pooled_rows DRAWS [WORLD ...]
"""

import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from scipy.special import expit
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.metrics import log_loss
from sklearn.model_selection import KFold

from tests.worlds.bedside import linear, network, studied, two_signs
from tests.whole_studies.test_open_biases import wave


def peculiar(c):
    return linear(c) + (len(c["age"]) == 200) * np.sign((c["oxygen"] - 94) * (c["pulse"] - 88))


WORLDS = {
    "W14": (two_signs, (150,) * 30),
    "W12": (peculiar, (4000,) * 4 + (200,) * 12),
    "W5": (wave, (3000,) * 2),
}


def cross_fitted(x, y, asked):
    """Predictions at each of `asked`, with the depth and number of trees that predict best out of fold."""
    best = np.inf, None
    for depth in (2, 4, 6):
        staged = np.zeros((1 + len(asked), 20, len(y)))
        for train, test in KFold(5, shuffle=True, random_state=0).split(x):
            model = HistGradientBoostingClassifier(
                max_depth=depth, max_iter=200, learning_rate=0.07, early_stopping=False
            )
            model.fit(x[train], y[train])
            for at, rows in enumerate([x, *asked]):
                staged[at][:, test] = expit(list(model.staged_decision_function(rows[test]))[9::10]).reshape(
                    20, -1
                )
        for stage in range(20):
            best = min(best, (log_loss(y, staged[0, stage]), staged[:, stage]), key=lambda pair: pair[0])
    return best[1]


def aipw(a, y, e, m0, m1):
    scores = m1 - m0 + a * (y - m1) / e - (1 - a) * (y - m0) / (1 - e)
    mean, error = scores.mean(), scores.std() / np.sqrt(len(y))
    return mean, error, mean - 1.96 * error, mean + 1.96 * error


def draw(world, seed):
    severity, sizes = WORLDS[world]
    sites = network(seed, severity, sizes)
    ours = studied(sites).estimate
    columns = {name: np.concatenate([own[name] for own in sites.values()]) for name in sites["site_0"]}
    a, y = columns.pop("treated"), columns.pop("died")
    x = np.column_stack([*columns.values(), np.repeat(range(len(sizes)), sizes), np.repeat(sizes, sizes)])
    (e,) = cross_fitted(x, a, [])
    _, m0, m1 = cross_fitted(np.c_[x, a], y, [np.c_[x, 0 * a], np.c_[x, 0 * a + 1]])
    truth = np.concatenate([severity(own) for own in sites.values()])
    return (
        (ours.effect.estimate, ours.standard_error, ours.effect.low, ours.effect.high),
        aipw(a, y, e.clip(0.01, 0.99), m0, m1),
        aipw(a, y, expit(truth), expit(truth - 1.3), expit(truth - 1.3)),
    )


if __name__ == "__main__":
    draws = int(sys.argv[1])
    with ProcessPoolExecutor(3) as pool:
        for world in sys.argv[2:] or WORLDS:
            results = np.array(list(pool.map(draw, [world] * draws, range(draws))))
            for name, (mean, error, low, high) in zip(
                ("ours", "pooled", "oracle"), results.transpose(1, 2, 0), strict=False
            ):
                print(
                    f"{world} {name}: bias {mean.mean():.4f}, {np.mean(mean / error):.2f} standard errors "
                    f"(first draw {mean[0] / error[0]:.2f}, first 3 {np.mean(mean[:3] / error[:3]):.2f}), "
                    f"width {np.mean(high - low):.4f}, covered {np.sum(low * high < 0)} of {draws}",
                    flush=True,
                )
