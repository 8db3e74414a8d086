"""Where patients' visits have a long tail, each sum's noise suits what they really add to it."""

import math
from functools import cache

import numpy as np
import pytest
from msgspec import UNSET, structs
from scipy.special import expit

from fedeffect.exact.message import Message
from fedeffect.learner.site import paged_fit
from fedeffect.local.inprocess import run_study
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of, with_header
from fedeffect.messages.score.pilot import pilot_layout
from fedeffect.messages.score.plan import LEAST_NOISE, SumKind
from fedeffect.messages.summaries import sealed_layout, unsealed_layout
from fedeffect.planning.pilot import after_pilot
from fedeffect.planning.score_plan import Counted
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from tests.scoring import test_frequent_patients as frequent
from tests.scoring.test_sensitivity import beyond_the_limit, exact_sums
from tests.worlds.hospitals import Hospitals, errors, width
from tests.worlds.wards import rows_of

STUDY = {"treatment": "drug", "covariates": ["age", "burden"], "features": 4}
STUDY |= {"subgroups": {"old": "age >= 75"}, "modifiers": ["age"]}
KINDS = {
    "binary": {"outcome": "bleed", "secondary_outcomes": ["fall"]},
    "continuous": {"outcome": "pressure"},
    "survival": {"outcome": "bleed", "follow_up": {"time": "to_bleed", "horizon": 90}},
}


def visits(*, are_sicker, patients=24_000):
    random = np.random.default_rng(0)
    counts = random.zipf(2.3, patients).clip(max=300)
    patient = np.arange(patients).repeat(counts)
    age, burden = random.normal(65, 12, patients).round()[patient], np.log(counts)[patient]
    drug = random.random(len(age)) < expit(0.5 * burden * are_sicker - 1.5)
    risk = 0.15 + 0.07 * burden * are_sicker - 0.05 * drug
    day = random.exponential(90 / -np.log(1 - risk))
    columns = {"patient_id": patient, "age": age, "burden": burden, "drug": drug}
    columns |= {"bleed": day <= 90, "to_bleed": np.minimum(day, 90), "fall": random.random(len(age)) < risk}
    return columns | {"pressure": age + 3 * burden * are_sicker - 12 * drug + random.normal(0, 6, len(age))}


@cache
def studied(kind, are_sicker, mu=1.0, draw=0):
    question = parse_study(STUDY | KINDS[kind] | {"outcome_type": kind})
    return run_study(
        question,
        {"site_00": MemoryTable.of(visits(are_sicker=are_sicker))},
        limits=Limits(mu=mu, secret=str(draw)),
    )


def figures(estimate):
    curve = estimate.modifiers["age"]
    found = {
        "headline": estimate.effect,
        "old": estimate.subgroups["old"],
        "curve": curve[len(curve) // 2].effect,
    }
    return found | {name: each.effect for name, each in (estimate.secondary_outcomes or {}).items()}


@pytest.mark.parametrize("kind", KINDS)
def test_noise_widens_no_difference_by_much_where_frequent_patients_are_sicker(kind):
    exact = figures(studied(kind, True, math.inf).estimate)
    draws = [figures(studied(kind, True, 1.0, draw).estimate) for draw in range(3)]
    for name in exact:
        assert np.median([width(each[name]) for each in draws]) < 1.5 * width(exact[name]), name
        assert max(errors(each[name], -12 if kind == "continuous" else -0.05) for each in draws) < 3, name


@pytest.mark.parametrize("kind", ["binary", "survival"])
def test_an_arms_risk_still_has_all_of_their_rows(kind):
    untreated = 0.15 + 0.07 * visits(are_sicker=True)["burden"].mean()
    assert studied(kind, True, 1.0, 0).estimate.arms.control.outcome.estimate == pytest.approx(
        untreated, abs=0.012
    )


def test_nor_does_noise_widen_a_hazard_ratio_by_much():
    noisy = [
        width(studied("survival", False, 1.0, draw).estimate.estimands.hazard_ratio) for draw in range(3)
    ]
    assert np.median(noisy) < 1.3 * width(
        studied("survival", False, math.inf).estimate.estimands.hazard_ratio
    )


@pytest.mark.parametrize("kind", KINDS)
def test_a_patient_with_thousands_of_like_rows_moves_no_sum_too_far(kind, tmp_path, monkeypatch):
    request, columns = studied(kind, True, 1.0, 0).request, visits(are_sicker=True, patients=2000)
    fits, fit = [], paged_fit.fit_site
    monkeypatch.setattr(paged_fit, "fit_site", lambda *given: fits.append(fit(*given)) or fits[0])
    without, with_her = exact_sums(request, columns, tmp_path / "without"), []
    for drug, is_ill in ((False, True), (True, True), (True, False)):
        hers = {"patient_id": 10**6, "age": 95, "burden": 5.0, "drug": drug, "bleed": is_ill, "fall": is_ill}
        hers |= {"to_bleed": 45 if is_ill else 90, "pressure": 130 if is_ill else 20}
        longer = {name: np.append(values, [hers[name]] * 2000) for name, values in columns.items()}
        with_her.append(exact_sums(request, longer, tmp_path / str(len(with_her))))
    assert beyond_the_limit(sealed_layout(request), without, with_her) == {}


@pytest.mark.parametrize(("count", "rows", "is_stated"), [(8, 200, False), (2, 800, True)])
def test_a_few_patients_with_very_many_rows_count_in_full(count, rows, is_stated):
    """Two count in full only if the study says so. Their noise is then turned down, to show any bias."""
    study = frequent.STUDY | {"covariates": ["age"]} | ({"rows_per_patient": rows} if is_stated else {})
    gaps = []
    for random in map(np.random.default_rng, range(5)):
        site = frequent.admissions(random, 20_000, 0.0, 1)
        theirs = np.arange(count).repeat(rows)
        few = {"patient_id": 10**6 + theirs, "age": 60.0 + theirs, "dialysis": theirs < 0}
        few["treated"] = random.random(len(theirs)) < 0.5
        site = {name: np.append(values, few[name]) for name, values in site.items()}
        effects = np.where(site["patient_id"] >= 10**6, 0.25, -0.05)
        site["bleed"] = random.random(len(effects)) < 0.13 + effects * site["treated"]
        found = Hospitals({"only": site}).run(study, limits=Limits(mu=1000) if is_stated else None).estimate
        gaps.append((found.effect.estimate - effects.mean(), found.rows - len(effects)))
    bias, lost = np.median(gaps, axis=0)
    assert abs(bias) < 0.007 and abs(lost) < 250


def test_a_site_that_misses_the_pilot_has_room_for_its_frequent_patients():
    def room(draw):
        plan = header_of(studied("binary", True, 1.0, draw).request).totals
        plan = structs.replace(plan, repeats=structs.replace(plan.repeats, sum_bounds=UNSET))
        headline = after_pilot(plan, Counted(pilot_layout(plan), []), is_whole=False).headline
        return min(headline.most_members, headline.score_bound.min())

    rooms = [room(draw) for draw in range(5)]
    assert rooms[0] > 300 and np.median(rooms) > 300


def test_a_site_with_one_row_a_patient_has_no_noise_for_the_others_frequent_patients():
    sites = {"single": visits(are_sicker=False, patients=200), "repeating": visits(are_sicker=False)}
    del sites["single"]["patient_id"]
    finished = Hospitals(sites).run(STUDY | {"outcome": "bleed", "outcome_type": "binary"})
    asked = PooledScore.read(finished.request)
    single, repeating = (asked.own_plan(finished.summaries[site]).headline for site in sites)
    rows = np.array(single.population_plan.rows)
    assert single.score_noise == pytest.approx(math.sqrt(2) * LEAST_NOISE * rows.sum() / rows)
    assert repeating.most_members > 100


def test_dozens_of_rows_for_every_patient_cost_little_width():
    random = np.random.default_rng(0)
    patient = np.arange(600).repeat(random.geometric(1 / 60, 600))
    drug, bleed = random.random((2, len(patient))) < [[0.4], [0.15]]
    site = {"patient_id": patient, "age": random.normal(65, 12, len(patient)), "drug": drug, "bleed": bleed}
    study = {"treatment": "drug", "outcome": "bleed", "outcome_type": "binary", "covariates": ["age"]}
    assert Hospitals({"only": site}).run(study).estimate.standard_error < 0.0075


def test_a_confounder_that_thirty_frequent_patients_have_is_adjusted_for():
    for random in map(np.random.default_rng, range(10)):
        site = frequent.admissions(random, 24_000, 30 / 24_000, 60, favoured=2.0)
        site["bleed"] = random.random(len(site["age"])) < 0.15 + 0.5 * site["dialysis"]
        site["dialysis"] = 4.0 * site["dialysis"]
        thirds = {f"site_{at}": rows_of(site, site["patient_id"] % 3 == at) for at in range(3)}
        assert errors(Hospitals(thirds).run(frequent.STUDY | {"features": 4}).estimate.effect, 0) < 3


@pytest.mark.parametrize("limit", np.linspace(1.0, 2.0, 11).tolist())
def test_a_small_site_that_does_not_seal_has_the_same_sums_as_the_network(limit):
    """Which arm has more noise differs with a study's size, and once decided which sums there were."""
    request = studied("binary", True, 1.0, 0).request
    plan = header_of(request).totals
    many = [structs.replace(each, rows=(99 * each.rows[0], 99 * each.rows[1])) for each in plan.populations]
    plan = structs.replace(
        plan, populations=tuple(many), repeats=structs.replace(plan.repeats, sum_bounds=UNSET)
    )
    layout = pilot_layout(plan)
    sums = {each.name: np.zeros(each.shape) for each in layout.parts}
    sums["swings 0.0"][SumKind.MEANS, 0, 0] = 4 * limit**4
    total = layout.read(layout.pack([100, 100], sums), ("site",), 11, 0.0)
    plan = after_pilot(plan, Counted(layout, [total]), is_whole=True)
    request = with_header(request, structs.replace(header_of(request), totals=plan))
    small = unsealed_layout(request, Message({}, {"rows": np.array([500])}))
    assert small.size == sealed_layout(request).size
