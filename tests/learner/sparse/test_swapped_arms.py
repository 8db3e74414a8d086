"""In a small OMOP study no direction is clear alone, and the history's score has few rows to learn from."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedeffect.combining.totals.judging.reversed_coding import Reversals
from fedeffect.learner.planning.sparse.vetting import contrary
from fedeffect.local.inprocess import run_study
from fedeffect.messages.score.traits import DIRECTIONS, traits_layout
from fedeffect.messages.sums import Total
from fedeffect.study.parse import parse_study
from tests.combining.judging.test_site_apart import apart
from tests.data.omop import records as cdm
from tests.learner.sparse.test_studies import STUDY, hospital
from tests.worlds.wards import known

SIZES = {"large": 2000, "second": 800, "third": 650, "fourth": 400}
CORRELATIONS = np.array([0.15, 0.12, 0.12, 0.1, 0.08, 0.08])


def traits(rng, rows, sign):
    correlations = np.zeros((2, DIRECTIONS))
    correlations[0] = CORRELATIONS * sign
    exact = {
        "patients": [rows],
        "direction squares": rows,
        "label squares": rows / 4,
        "products": rng.normal(correlations, rows**-0.5) * rows / 2,
        "outcomes": [rows / 2],
    }
    noises = {part.name: np.asarray(part.noise) for part in traits_layout(rows).parts}
    return SimpleNamespace(
        patients=np.array([rows]),
        sums={name: rng.normal(exact.get(name, 0), noise) for name, noise in noises.items()},
        variances={name: noise**2 for name, noise in noises.items()},
    )


@pytest.mark.parametrize(("sign", "expected", "least"), [(-1, {"large"}, 90), (1, set(), 99)])
def test_a_site_with_half_of_the_patients_is_doubted_only_if_its_arms_are_swapped(sign, expected, least):
    unchecked = SimpleNamespace(is_checked_at=lambda site: False)
    dictionary = SimpleNamespace(entry=lambda column: unchecked)
    header = SimpleNamespace(question=parse_study(cdm.study()).question(), dictionary=dictionary)
    rng = np.random.default_rng(0)
    right = 0
    for _ in range(100):
        sites = {site: traits(rng, rows, sign if site == "large" else 1) for site, rows in SIZES.items()}
        doubts = Reversals.of(header, sites, len(sites)).doubts
        right += {site for site in doubts if doubts[site] >= 1} == expected
    assert right >= least


@pytest.mark.parametrize(("on_codes", "on_age", "turned"), [(-1, -1, True), (1, -1, False), (1, 1, False)])
def test_a_site_is_turned_round_on_faint_codes_only_if_they_and_its_leanings_are_opposed(
    on_codes, on_age, turned
):
    rng = np.random.default_rng(0)
    codes = rng.normal(0, 0.27, 1000)  # two groups agree on them with a z of about 2

    def first_step(site, of_codes, of_age):
        sums = {
            "gradient": 10 * rng.normal(of_codes * codes)[None],
            "change": np.zeros((1, 1000)),
            "leanings": 10 * rng.normal([4 * of_age, 0, 0]),
        }
        return Total((site,), np.full(2, 200.0), sums, {name: 0 * each for name, each in sums.items()})

    right = 0
    for _ in range(100):
        groups = [first_step("odd", on_codes, on_age), first_step("b", 1, 1), first_step("c", 1, 1)]
        right += contrary(groups, np.ones(1000)) == ("odd",) * turned
    assert right >= (95 if on_codes == on_age else 80)


def named_in_a_whole_study(folder, seed, confounding):
    """The drug does nothing, so the largest site's opposite choices are just its arms swapped."""
    tables = {}
    for at, (site, rows) in enumerate(SIZES.items()):
        database, _ = hospital(4 * seed + at, rows, -confounding if site == "large" else confounding)
        (own := folder / f"{seed} {site}").mkdir()
        tables[site] = cdm.compiled(database, own, STUDY)
    return apart(run_study(parse_study(STUDY).question(), tables).estimate)


@pytest.mark.parametrize(
    "confounding",
    [1.0, pytest.param(0.3, marks=known("T18: where codes sway treatment faintly, the site is not turned"))],
)
def test_that_site_is_named_in_nine_of_ten_whole_studies(tmp_path, confounding):
    missed = 0
    for seed in range(10):
        missed += named_in_a_whole_study(tmp_path, seed, confounding) != ["large"]
        assert missed <= 1
