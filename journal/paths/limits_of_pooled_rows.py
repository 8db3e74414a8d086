"""What an analysis of the pooled rows, with no noise, can do about one faulty hospital.

It is told which hospital may be at fault, and how. It gets the rule that covers most often for 5% more mean
width on sound data, of which that hospital has its share by rows. Run it from the project's root.
"""

from dataclasses import replace

import numpy as np
from scipy.optimize import brentq
from scipy.special import expit
from scipy.stats import norm

from benchmarks.accuracy.hospitals import WORLDS, _hospital
from tests.worlds.wards import wards

DRAWS = 100


def logistic(design, labels):
    beta = np.zeros(design.shape[1])
    for _ in range(8):
        chance = expit(design @ beta)
        beta += np.linalg.solve(design.T * (chance * (1 - chance)) @ design, design.T @ (labels - chance))
    return beta


def arms(table, covariates, outcome):
    """A site's doubly robust mean in each arm."""
    design = np.column_stack([np.ones(len(table[outcome])), *(table[name] for name in covariates)])
    chance = expit(design @ logistic(design, table["treated"]))
    for inside, its_chance in ((table["treated"] == 0, 1 - chance), (table["treated"] == 1, chance)):
        fitted = design @ np.linalg.lstsq(design[inside], table[outcome][inside])[0]
        yield np.mean(fitted + inside * (table[outcome] - fitted) / its_chance)


def of_world(name, by_baseline):
    def draw(seed, is_faulty):
        world = WORLDS[name] if is_faulty else replace(WORLDS[name], fault=dict)
        tables, figures = zip(*(_hospital(world, at, seed) for at in range(len(world.sizes))), strict=True)
        means = np.array([[*arms(each, ["age", "frail", "lab"], "died")] for each in tables])
        signs = np.diff(means)[:, 0]
        if by_baseline:  # less the true part of age
            signs = np.log(means.sum(1)) - [0.4 * (each["age"].mean() - 65) / 12 for each in tables]
        return means, np.array(figures)[:, 0], signs, np.array(world.sizes), world.odd[0]

    return draw


def slight_fault(seed, is_faulty):
    sites = [*wards(3000, 1000, 1000, seed=seed).values()]
    sites[0]["days"] += 0.33 * is_faulty * sites[0]["treated"]
    means = np.array([[*arms(each, ["age", "risk"], "days")] for each in sites])
    truths = np.array([2 + 0.04 * (each["age"].mean() - 65) for each in sites])
    return means, truths, np.diff(means)[:, 0] - truths, np.array([3000, 1000, 1000]), 0


def best_coverage(bias, separation, budget):
    """Neyman and Pearson's extension of the interval, for each value of the sign."""
    sign, extension = np.linspace(-8, 14, 2201)[:, None], np.linspace(0, bias + 4, 400)
    covers = norm.cdf(1.96 + extension - bias) - norm.cdf(-1.96 - bias)
    sound, faulty = norm.pdf(sign) / 100, norm.pdf(sign - separation) / 100

    def chosen(log_price):
        return np.argmax(faulty * covers - np.exp(log_price) * sound * extension, 1)

    price = brentq(lambda each: sound[:, 0] @ extension[chosen(each)] - budget, -40, 20)
    return covers[0], faulty[:, 0] @ covers[chosen(price)]


for name, draw, sides in [
    ("slight fault", slight_fault, 2),
    ("risks-half-recorded", of_world("risks-half-recorded", True), 1),
    ("riskier-no-effect", of_world("riskier-no-effect", False), 2),
]:
    found = np.zeros((2, DRAWS, 2))
    for is_faulty, seed in np.ndindex(2, DRAWS):
        means, truths, signs, rows, odd = draw(seed, is_faulty)
        error = np.average(np.diff(means)[:, 0] - truths, weights=rows)
        found[is_faulty, seed] = error, signs[odd] - np.delete(signs, odd).mean()
    bias, separation = np.abs(np.diff(found.mean(1), axis=0)[0]) / found[0].std(0)
    plain, best = best_coverage(bias, separation, 0.05 * 3.92 * rows[odd] / rows.sum() / sides)
    print(f"{name}: bias {bias:.1f}, separation {separation:.1f}, covers {plain:.0%}, at best {best:.0%}")
