"""The allowance for an unseen product of two flags goes where such a product could be, and nowhere else."""

import numpy as np
import pytest
from scipy.special import expit

from tests.combining.profiles.test_modifier_levels import by_kind, is_near, kinds, network, predicted
from tests.worlds.wards import covers

BOTH = {"covariates": ["age", "kind", "other"], "modifiers": ["kind", "other"]}
USUAL = {"age": [0], "payer": ["k00"], "ward": ["k00"], "region": ["k00"]}


def cells(*shares):
    """The shares with neither flag, `other` alone, `kind` alone, and both."""

    def flags(random, rows, at):
        return dict(zip(("kind", "other"), np.divmod(1.0 * random.choice(4, rows, p=shares), 2), strict=True))

    return flags


def test_flags_that_only_go_with_the_true_modifier_need_no_allowance():
    sites = network([300] * 20, lambda random, rows, at: {}, lambda c: c["age"])
    for at, columns in enumerate(sites.values()):
        chances = np.random.default_rng(at).random((2, 300))
        columns["kind"], columns["other"] = 1.0 * (chances < expit(columns["age"] - 2))
    finished = by_kind(sites, **BOTH | {"modifiers": BOTH["covariates"]})
    assert is_near(predicted(finished, kind=[1], other=[1], age=[1])[0], 1, 1.2)


def test_a_flag_within_another_needs_little_allowance_at_small_sites():
    sites = network([300] * 20, cells(0.7, 0, 0.2, 0.1), lambda c: c["kind"] + c["other"])
    assert is_near(predicted(by_kind(sites, **BOTH), kind=[1], other=[1])[0], 2, 1.5)


def test_a_hospitals_own_trait_hides_no_product():
    def flags(random, rows, at):
        return {"kind": np.full(rows, 1.0 * (at < 3)), "other": 1.0 * (random.random(rows) < 0.25)}

    sites = network([3000] * 8, flags, lambda c: (c["kind"] + c["other"]) / 2)
    assert is_near(predicted(by_kind(sites, **BOTH), kind=[1], other=[1])[0], 1, 0.5)


@pytest.mark.parametrize(
    ("shares", "effect", "kind"),
    [((0.615, 0.185, 0.185, 0.015), np.minimum, 1), ((0.69, 0.01, 0.2, 0.1), np.maximum, 0)],
    ids=["seldom together", "seldom apart"],
)
def test_the_rarest_cell_of_related_flags_is_covered(shares, effect, kind):
    def levels(random, rows, at):
        further = {name: kinds(*[1] * 7)(random, rows, at)["kind"] for name in [*USUAL][1:]}
        return cells(*shares)(random, rows, at) | further

    names = [*USUAL, "kind", "other"]
    sites = network([20_000] * 4, levels, lambda c: effect(c["kind"], c["other"]))
    finished = by_kind(sites, covariates=names, modifiers=names)
    assert covers(predicted(finished, kind=[kind], other=[1], **USUAL)[0], 1)


@pytest.mark.parametrize("effect", [np.minimum, np.maximum], ids=["needs both", "needs either"])
def test_two_flags_of_the_old_are_covered_in_a_young_patient(effect):
    numbers = [f"lab_{at}" for at in range(4)]
    sites = network([20_000] * 4, lambda r, n, at: {k: r.normal(size=n) for k in numbers}, lambda c: 0.0)
    for at, columns in enumerate(sites.values()):
        chances = np.random.default_rng(at).random((2, 20_000))
        columns["kind"], columns["other"] = flags = 1.0 * (chances < expit(2.6 * columns["age"] - 2))
        columns["days"] += effect(*flags) * columns["treated"]
    names = [*BOTH["covariates"], *numbers]
    finished = by_kind(sites, covariates=names, modifiers=names)
    (found,) = predicted(finished, kind=[1], other=[1], age=[-0.4], **{name: [0] for name in numbers})
    assert covers(found, 1)
