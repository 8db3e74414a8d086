"""Profiles beside two analyses of the pooled rows' oracle scores. See ../profiles-beside-pooled-rows.md."""

import sys

import numpy as np
from scipy.special import expit
from sklearn.ensemble import RandomForestRegressor
from tests.combining.profiles.test_modifier_levels import network
from tests.worlds.wards import run

from fedeffect.study.memory import MemoryTable


def ripple(x):
    return np.sin(3 * x).prod(1)


WORLDS = {  # modifiers, rows at each of two sites, effect, how far the profiles range in the first
    "ripple3": (3, 6000, ripple, 1.0),
    "ripple4": (4, 30_000, ripple, 1.0),
    "jump": (2, 6000, lambda x: 1.0 * (x[:, 0] > 0), 0.2),
}


def gaussian_process(x, scores, at, rng, size=2000):
    """On random Fourier features, with the likeliest length scale and variance."""
    noise, centred, fits = scores.var(), scores - scores.mean(), []
    for frequency in (0.7, 1.5, 3.0):
        waves, phases = frequency * rng.normal(size=(x.shape[1], size)), rng.uniform(0, 6.283, size)
        basis, new = (np.cos(each @ waves + phases, dtype=np.float32) for each in (x, at))
        values, axes = np.linalg.eigh((basis.T @ basis).astype(float) / noise)
        values, pull, new = (
            values.clip(0),
            axes.T @ (basis.T @ centred.astype(np.float32)) / noise,
            new @ axes,
        )
        for prior in np.geomspace(1e-4, 3, 20) * 2 / size:
            variances = 1 / (values + 1 / prior)
            evidence = pull @ (variances * pull) - np.log1p(prior * values).sum()
            error = np.sqrt(new**2 @ variances + noise / len(x))
            fits.append((evidence, scores.mean() + new @ (variances * pull), error))
    return max(fits, key=lambda fit: fit[0])[1:]


def honest_forest(x, scores, at, rng):
    """One half chooses the leaves, and the other fills them."""
    forest = RandomForestRegressor(100, min_samples_leaf=20, max_samples=0.5, max_features=0.6)
    forest.fit(x[::2], scores[::2])
    leaves, found = forest.apply(x[1::2]), []
    for own in forest.apply(at):
        same = leaves == own
        weights = (same / np.maximum(same.sum(0), 1)).mean(1)
        found.append((weights @ scores[1::2], np.sqrt(weights @ weights * scores.var())))
    return np.array(found).T


count, rows, effect, reach = WORLDS[sys.argv[1]]
names, results = ["age", "x", "y", "z"][:count], []
for seed in range(int(sys.argv[2])):
    rng = np.random.default_rng(seed)
    sites = network(
        [rows] * 2,
        lambda random, n, _: {name: random.normal(size=n) for name in names[1:]},
        lambda columns: effect(np.column_stack([columns[name] for name in names])),
        seed,
    )
    pooled = {name: np.concatenate([each[name] for each in sites.values()]) for name in sites["site_0"]}
    x, chance = np.column_stack([pooled[name] for name in names]), expit(pooled["age"] / 2)
    scores = (pooled["days"] - pooled["age"]) * (pooled["treated"] - chance) / (chance * (1 - chance))
    at = rng.uniform(-1, 1, (200, count)) * [reach, *[1] * (count - 1)]
    table = MemoryTable.of(dict(zip(names, at.T.copy(), strict=True)))
    at = np.column_stack([table.read(name, 0, 200) for name in names])
    ours = run(sites, covariates=names, modifiers=names, features=None).predict(table)
    fits = [np.array([((each.low + each.high) / 2, (each.high - each.low) / 3.92) for each in ours]).T]
    fits += [method(x, scores, at, rng) for method in (honest_forest, gaussian_process)]
    results.append([(np.mean(abs(mean - effect(at)) < 1.96 * se), 3.92 * np.median(se)) for mean, se in fits])
print(sys.argv[1], "coverage and width: ours, forest, process", np.mean(results, 0).round(2).tolist())
