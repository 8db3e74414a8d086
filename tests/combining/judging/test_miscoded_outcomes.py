"""A further outcome gets the main one's checks of its coding, and a site that fails loses only that."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.dictionary.parse import parse_dictionary
from tests.worlds.confounding import errors_off
from tests.worlds.wards import BINARY, known, run

STUDY = BINARY | {"covariates": ["age", "lab"], "secondary_outcomes": ["readmitted"]}


def hospital(rows, seed, by_lab=1.5):
    """Only the lab predicts readmission, which the treatment lowers by 0.1."""
    random = np.random.default_rng(seed)
    older, lab = random.normal(size=(2, rows)).round(2)
    treated = random.random(rows) < expit(0.5 * older)
    return {
        "age": 65 + 12 * older,
        "lab": lab,
        "treated": 1.0 * treated,
        "died": 1.0 * (random.random(rows) < 0.1 + 0.2 * expit(older)),
        "readmitted": 1.0 * (random.random(rows) < 0.15 + 0.5 * expit(by_lab * lab) - 0.1 * treated),
        "days": 10 + 2 * older + random.normal(size=rows),
        "gain": by_lab * lab - 0.1 * treated + random.normal(size=rows),
    }


def hospitals(count, rows=4000, **options):
    return {f"site_{at}": hospital(rows, at, **options) for at in range(count)}


def told(estimate):
    return [each for each in estimate.warnings if "coded unlike" in each]


FAULTS = {"reversed": lambda values: 1 - values, "joined wrongly": lambda values: np.roll(values, 1)}


@pytest.mark.parametrize(("fault", "count"), [("reversed", 3), ("reversed", 8), ("joined wrongly", 5)])
def test_a_site_that_miscodes_it_is_left_out_of_it_alone(fault, count):
    sites = hospitals(count)
    sites["site_0"]["readmitted"] = FAULTS[fault](sites["site_0"]["readmitted"])
    found = run(sites, **STUDY).estimate
    assert errors_off(found.secondary_outcomes["readmitted"].effect, -0.1) < 3
    assert [(each.part, each.sites) for each in found.omissions] == [
        ("secondary_outcomes.readmitted", ("site_0",))
    ]
    assert {site.status for site in found.sites} == {"included"} and found.rows > count * 4000 - 50
    (warning,) = told(found)
    assert "columns.readmitted.at.'site_0'" in warning


def test_a_continuous_outcome_with_the_wrong_sign_is_left_out():
    sites = hospitals(4)
    sites["site_0"]["gain"] *= -1
    found = run(sites, covariates=["age", "lab"], secondary_outcomes=["gain"]).estimate
    assert [each.sites for each in found.omissions] == [("site_0",)]


@pytest.mark.parametrize("count", [2, 4])
def test_there_is_no_estimate_where_half_of_the_sites_reverse_it(count):
    sites = hospitals(count)
    for columns in list(sites.values())[::2]:
        columns["readmitted"] = 1 - columns["readmitted"]
    found = run(sites, **STUDY).estimate
    assert found.secondary_outcomes["readmitted"].effect is None
    assert "has no estimate" in told(found)[0] and len(found.warnings) == 1


def test_the_dictionary_can_vouch_for_a_site():
    sites = hospitals(4) | {"site_0": hospital(4000, 0, by_lab=-1.5)}
    assert told(run(sites, **STUDY).estimate)
    vouched = {"dictionary": parse_dictionary({"columns": {"readmitted": {"at": {"site_0": "checked"}}}})}
    found = run(sites, vouched, **STUDY).estimate
    assert not told(found) and not found.omissions


@pytest.mark.parametrize("seed", range(8))
def test_sound_sites_of_any_size_and_strength_are_kept(seed):
    random = np.random.default_rng(seed)
    usual = random.choice([0.0, 0.3, 1.5])
    sites = {
        f"site_{at}": hospital(
            int(random.lognormal(7, 1.2)) + 60, [seed, at], usual * random.uniform(0.6, 1.4)
        )
        for at in range(random.integers(2, 12))
    }
    assert not told(run(sites, **STUDY).estimate)


def differing(seed, harms, rows=6000):
    """Five sound sites, whose log odds of each harm have slopes that differ by about 0.3."""
    random = np.random.default_rng(seed)
    usual, sites = random.normal(0, 0.6, (len(harms), 3)), {}
    for at in range(5):
        signs = random.normal(size=(3, rows))
        treated, died = random.random((2, rows)) < expit([signs[0] / 2, signs[0] - 1])
        risks = expit(random.normal(usual, 0.3) @ signs - 1.2)
        columns = [*signs, treated, died, *(random.random(risks.shape) < risks)]
        sites[f"site_{at}"] = dict(
            zip(["age", "lab", "pulse", "treated", "died", *harms], columns, strict=True)
        )
    return sites


@known("a faint pattern that truly runs the other way at one site is taken for a reversed code")
def test_sound_sites_whose_slopes_differ_are_kept():
    harms = [f"harm_{at}" for at in range(20)]
    study = BINARY | {"covariates": ["age", "lab", "pulse"], "secondary_outcomes": harms}
    assert sum(len(told(run(differing(seed, harms), **study).estimate)) for seed in range(5)) == 0
