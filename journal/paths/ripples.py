"""ripples.py FIRST_SEED DRAWS SHAPE-NUMBERS-ROWS...: the coverage and width of 200 profiles."""

import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from fedeffect.combining.totals import profile_fit
from fedeffect.study.memory import MemoryTable
from tests.combining.profiles.test_modifier_levels import network
from tests.worlds.wards import redrawn, run


def ripple(speed, phase=0.0):
    return lambda x: np.prod(np.sin(speed * x + phase), axis=0)


SHAPES = {
    "flat": lambda x: 0.3 + 0 * x[0],
    "smooth": lambda x: 0.3 * x[0] + 0.2 * x[1] ** 2 + 0.2 * x[0] * x[-1],
    "tanh": lambda x: 0.5 * np.tanh(x.sum(0) * 0.7),
    "step": lambda x: 0.6 * (x[0] > 0.5),
    "corner": lambda x: 0.8 * (x[0] > 0.4) * (x[1] < 0.2),
    "sin2": ripple(2),
    "sin3": ripple(3),
    "cos3": ripple(3, np.pi / 2),
    "sin4": ripple(4),
    "sin5": ripple(5),
    "sin8": ripple(8),
    "oblique": lambda x: 0.5 * np.sin(2 * x.sum(0)),
    "checks": lambda x: 0.35 * np.prod(np.sign(np.abs(x) - 0.67), axis=0),
}


def trial(world, seed):
    shape, count, rows = world.split("-")
    names = ["age", "x", "y", "z"][: int(count)]

    def effect(columns):
        return SHAPES[shape](np.array([columns[name] for name in names]))

    sites = network(
        [int(rows) // 2] * 2, lambda r, n, _: {k: r.normal(size=n) for k in names[1:]}, effect, seed
    )
    asked = MemoryTable.of(
        dict(zip(names, np.random.default_rng(seed).uniform(-1, 1, (4, 200)), strict=False))
    )
    finished = run(sites, redrawn(seed), covariates=names, modifiers=names, features=None, seed=seed)
    allowed, plain = [], profile_fit.ProfileFit._probed
    profile_fit.ProfileFit._probed = lambda fit: allowed.append(plain(fit)) or allowed[-1]
    found = finished.predict(asked)
    profile_fit.ProfileFit._probed = plain
    truths = effect({name: asked.read(name, 0, 200) for name in names})
    low, high = np.array([(each.low, each.high) for each in found]).T
    return np.mean((low <= truths) & (truths <= high)), np.mean(high - low), max(allowed) > 0


if __name__ == "__main__":
    first, draws = map(int, sys.argv[1:3])
    with ProcessPoolExecutor(6) as pool:
        results = {w: pool.map(partial(trial, w), range(first, first + draws)) for w in sys.argv[3:]}
        for world, found in results.items():
            covered, width, alarms = np.array([*found]).T
            print(
                f"{world:18} covers {covered.mean():.0%}, least {covered.min():.0%},"
                f" width {width.mean():.3f}, alarms {alarms.sum():.0f} of {draws}",
                flush=True,
            )
