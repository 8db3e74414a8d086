"""Small networks with a hidden confounder U, written apart from the product's synthetic worlds."""

from dataclasses import dataclass

import numpy as np

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study


def expit(x):
    return 1 / (1 + np.exp(-x))


@dataclass(frozen=True)
class Hidden:
    """Plain, the outcome bridge is linear and the treatment bridge log-linear."""

    sizes: tuple[int, ...] = (2000,) * 4
    proxies: tuple[int, int] = (1, 1)
    loading: float = 1.0  # of each proxy on U, beside noise of 0.8
    confounders: int = 1
    binary: bool = False  # the outcome
    flags: bool = False  # U and its proxies
    skewed: bool = False  # the proxies
    curved_outcome: bool = False
    curved_treatment: bool = False
    blanks: float = 0.0  # the share of outcomes and of each proxy; z0 and w0 are blank together
    unlike: float = 0.0  # the spread, over sites, of the log of every coefficient of U
    treated: float = 0.0  # log odds

    @property
    def effect(self):
        return 0.08 if self.binary else 1.0

    def columns(self, rng, rows):
        def varied():
            return np.exp(self.unlike * rng.normal())

        x = rng.normal(size=(3, rows)) + 0.3 * rng.normal(size=(3, 1))
        sex = rng.integers(2, size=rows)
        u = 0.3 * x[0] + rng.normal(size=(self.confounders, rows))
        u = 2.0 * (u > 0) - 1 if self.flags else u
        both = u.sum(0) / np.sqrt(self.confounders)
        found = {"x0": x[0], "x1": x[1], "x2": x[2], "sex": sex}
        for side, count in zip("zw", self.proxies, strict=True):
            for at in range(count):
                signal = (
                    self.loading * varied() * u[at % self.confounders] + 0.3 * x[(at + (side == "w")) % 3]
                )
                found[f"{side}{at}"] = signal + 0.8 * rng.normal(size=rows)
        pull = 0.8 * varied() * both + 0.2 * found["z0"]
        if self.curved_treatment:
            pull = (
                1.4 * np.tanh(pull) * (1 + 0.5 * np.tanh(x[1])) + 0.4 * np.cos(2 * both) + 0.4 * x[0] * x[2]
            )
        a = rng.random(rows) < expit(self.treated + pull + 0.4 * x[1] - 0.3 * sex)
        harm = 1.5 * varied() * both + 0.3 * found["w0"]
        if self.curved_outcome:
            harm = harm * (1 + 0.5 * np.tanh(x[1])) + 0.5 * both * both + np.sin(2 * both) + x[0] * x[2]
        if self.binary:
            y = rng.random(rows) < 0.9 * expit(0.6 * harm + 0.4 * x[2] - 0.7) + self.effect * a
        else:
            y = harm + x[2] + 0.5 * sex + self.effect * a + rng.normal(size=rows)
        found |= {"a": a, "y": y}
        return self._recorded(rng, {name: values.astype(float) for name, values in found.items()})

    def _recorded(self, rng, found):
        chance = self.blanks * 2 * expit(found["x1"] + found["a"] - 0.5)
        together = rng.random(len(chance)) < chance
        for name, values in found.items():
            if name[0] in "zw":
                values[:] = values > 0 if self.flags else np.exp(values) if self.skewed else values
            if name[0] in "zwy":
                values[together if name[1:] == "0" else rng.random(len(chance)) < chance] = np.nan
        return found

    def draw(self, seed):
        rng = np.random.default_rng(seed)
        return {f"site_{at:02}": self.columns(rng, rows) for at, rows in enumerate(self.sizes)}

    def study(self, **changes):
        sides = zip(("treatment", "outcome"), "zw", self.proxies, strict=True)
        return {
            "treatment": "a",
            "outcome": "y",
            "outcome_type": "binary" if self.binary else "continuous",
            "covariates": ["x0", "x1", "x2", "sex"],
            "proxies": {key: [f"{side}{at}" for at in range(count)] for key, side, count in sides},
        } | changes


def run(study, sites, **options):
    tables = {name: MemoryTable.of(columns) for name, columns in sites.items()}
    return run_study(parse_study(study).question(), tables, **options)


def two_stage(study, sites):
    """Two-stage least squares on the pooled rows, with an intercept a site: the effect and its robust SE."""
    rows = {
        name: np.concatenate([site[name] for site in sites.values()]) for name in next(iter(sites.values()))
    }
    sizes = [len(site["a"]) for site in sites.values()]
    common = [
        rows["a"],
        *(rows[name] for name in study["covariates"]),
        *np.repeat(np.eye(len(sizes)), sizes, 1),
    ]
    z, w = (
        np.array(common + [rows[name] for name in study["proxies"][side]]).T
        for side in ("treatment", "outcome")
    )
    kept = ~np.isnan(z.sum(1) + w.sum(1) + rows["y"])
    z, w, y = z[kept], w[kept], rows["y"][kept]
    solver = np.linalg.pinv(z @ np.linalg.lstsq(z, w)[0])
    beta = solver @ y
    return beta[0], np.linalg.norm(solver[0] * (y - w @ beta))
