# ruff: noqa
"""matched.py FIRST DRAWS WORLD...: whole matched studies, beside a pooled lasso. The drug does nothing."""

import sys

source = open(__file__.rpartition("/")[0] + "/../small_omop_worlds.py").read()
exec(source[: source.index("P.LEAK = []")] + source[source.index("STUDY = cdm") : source.index("def one(")])
from fedeffect.designs.matching import sets
from fedeffect.messages.learner.sparse import model as M

DESIGNS = {"pairs": {"matching": {"ratio": 1}}, "strata": {"matching": {"strata": 5}}, "weights": {}}
RUNS = [("pairs", 0), ("pairs", M._REACHED), ("strata", 0), ("strata", M._REACHED), ("weights", 0)]
other_laws = laws


def laws(kind):
    if kind != "scattered":
        return other_laws(kind)
    rng, shares = np.random.default_rng(1), np.geomspace(0.3, 0.02, 600)
    slopes = rng.normal(0, 0.3, 600) * (rng.random(600) < 0.08)
    slopes *= 0.75 / np.sqrt(slopes**2 @ (shares * (1 - shares)))
    return shares, slopes, 0.8 * slopes


def pooled(world, seed):
    """A cross-validated lasso of the treatment, as OHDSI fits it, and the true weights for censoring."""
    from sklearn.linear_model import LogisticRegressionCV

    warnings.simplefilter("ignore")
    has, _, t, *days, leaves = map(np.concatenate, zip(*draw(*parsed(world), seed)))
    x = sparse.csr_matrix(1.0 * has)
    lasso = LogisticRegressionCV(
        Cs=np.geomspace(0.03, 0.6, 8), cv=5, penalty="l1", solver="liblinear", scoring="neg_log_loss"
    )
    score = lasso.fit(x, t).decision_function(x)
    order = np.random.default_rng(seed).permutation(len(t)).astype(np.uint64)
    pairs = sets.matched(score, t, order, 1, 0.2 * score.std() + 1e-9, lambda: None)
    shares = sets.stratified(score, t, order, np.ones(len(t), bool), 5).clip(0.01, 0.99)
    for weights in 1.0 * ~np.isnan(pairs), 1 / np.where(t, shares, 1 - shares):
        found = []
        for day in days:
            end, y, effect, variance = np.minimum(day, 365), day <= 365, 0, 0
            for sign, arm in (1, t), (-1, ~t):
                w = weights * arm * (leaves >= end) * np.exp((end - 1) / 1200)
                mean = np.average(y, weights=w)
                effect, variance = effect + sign * mean, variance + np.sum((w * (y - mean) / w.sum()) ** 2)
            found.append(effect + 1.96 * variance**0.5 * np.array([0, -1, 1]))
        yield found


def one(world, seed):
    found = []
    for design, M._REACHED in RUNS:
        study = parse_study(STUDY | DESIGNS[design])
        e = run_study(study, cohorts(world, seed), limits=Limits(secret=str(seed))).estimate
        found.append([(x.estimate, x.low, x.high) for x in (e.effect, e.secondary_outcomes["nail"].effect)])
    return [*found, *pooled(world, seed)]


if __name__ == "__main__":
    first, draws = map(int, sys.argv[1:3])
    with ProcessPoolExecutor(3) as pool:
        for world in sys.argv[3:]:
            found = np.array(list(pool.map(partial(one, world), range(first, first + draws))), float)
            for name, each in zip([*RUNS, "pooled pairs", "pooled strata"], found.transpose(1, 2, 3, 0)):
                cells = (
                    f"| bias {b.mean():+.3f} error {np.mean(b * b) ** 0.5:.3f} width {np.mean(h - l):.3f}"
                    f" middle {np.mean(h + l) / 2:+.3f} covers {np.mean((l < 0) & (h > 0)):.2f}"
                    for b, l, h in each
                )
                print(f"{world:18}{name!s:18}", *cells, flush=True)
