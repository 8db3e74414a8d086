"""A result says what was estimated, and a study that states its limits gets that estimand."""

import math

import numpy as np
import pytest

from fedeffect.cohort.flat.selection import in_cohort
from fedeffect.console.paper import limits
from fedeffect.learner.site import paged_fit
from fedeffect.messages.cohort.criteria import cause_of_loss
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.summaries import sealed_layout
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series
from tests.scoring.test_sensitivity import beyond_the_limit, exact_sums
from tests.worlds.hospitals import Hospitals, errors

STUDY = {"treatment": "treated", "outcome": "bleed", "outcome_type": "binary", "covariates": ["age"]}
STUDY |= {"features": 4}
COSTS = STUDY | {"outcome": "cost", "outcome_type": "continuous"}
TIMED = STUDY | {"outcome_type": "survival", "follow_up": {"time": "to_bleed", "horizon": 90}}


def sessions(rows=200, patients=6000):
    """Three patients have many rows, and they alone have an event in all of those that are treated."""
    random = np.random.default_rng(0)
    who = np.append(np.arange(patients), patients + np.arange(3).repeat(rows))
    treated = random.random(len(who)) < 0.5
    effects = np.where(who >= patients, 1.0, 0.0)
    site = {"patient_id": who, "age": random.normal(65, 12, patients + 3).round()[who], "treated": treated}
    for name in ("bleed", "fall"):
        site[name] = np.where(who >= patients, treated, random.random(len(who)) < 0.1)
    site["to_bleed"] = np.where(site["bleed"], random.integers(1, 90, len(who)), 90)
    return site | {"cost": 10 + 5.0 * site["bleed"] + random.random(len(who)), "_effect": effects}


def test_a_limit_that_privacy_sets_is_named():
    """`frequent_patients_are_cut_in_silence`."""
    found = Hospitals({"only": sessions()}).run(STUDY).estimate
    most = found.rows_per_patient.most
    assert found.rows_per_patient.source == "privacy" and found.rows == pytest.approx(
        6000 + 3 * most, abs=150
    )
    assert any(f"limited to about {most} rows" in each for each in found.warnings)
    assert limits.notes(found) == [f"Estimates are for at most {most} rows a patient."]


def test_one_row_a_patient_needs_no_remark():
    found = Hospitals({"only": sessions(rows=1)}).run(STUDY).estimate
    assert not found.rows_per_patient.has_repeats and not limits.notes(found)


@pytest.mark.parametrize("most", [1, 4, 60, 200])
@pytest.mark.parametrize(
    ("study", "size"), [(STUDY, 1), (COSTS, 5), (TIMED, 1)], ids=["binary", "cost", "timed"]
)
def test_a_stated_limit_gives_its_estimand(study, size, most):
    """The sums are exact but keep their limits, so any gap is what those cut."""
    site = sessions()
    asked = study | {"rows_per_patient": most} | ({"secondary_outcomes": ["fall"]} if study is STUDY else {})
    found = Hospitals({"only": site}).run(asked, limits=Limits(mu=1000)).estimate
    rows = 6000 + 3 * most
    assert found.rows == pytest.approx(rows, abs=5) and found.rows_per_patient.most == most
    for effect in (found.effect, *(each.effect for each in (found.secondary_outcomes or {}).values())):
        assert effect.estimate / size == pytest.approx(3 * most / rows, abs=0.02)
    assert not any("rows_per_patient" in each for each in found.warnings)


def test_with_noise_its_interval_holds_the_mean_over_rows():
    site = sessions()
    sites, truth = Hospitals({"only": site}), site["_effect"].mean()
    draws = [sites.run(STUDY | {"rows_per_patient": 200}, limits=Limits(secret=str(n))) for n in range(384)]
    effects = [each.estimate.effect for each in draws]
    assert sum(errors(each, truth) < 1.96 for each in effects) >= 4 * 88
    assert np.mean([each.estimate for each in effects]) == pytest.approx(truth, abs=0.03)


def test_a_patient_at_the_stated_limit_moves_no_sum_too_far(tmp_path, monkeypatch):
    site = {name: values for name, values in sessions().items() if name[0] != "_"}
    request = Hospitals({"site_00": site}).run(STUDY | {"rows_per_patient": 100}).request
    assert not header_of(request).totals.is_pilot
    fits, fit = [], paged_fit.fit_site
    monkeypatch.setattr(paged_fit, "fit_site", lambda *given: fits.append(fit(*given)) or fits[0])
    without = exact_sums(request, site, tmp_path / "without")
    hers = {
        "patient_id": 10**6,
        "age": 95,
        "treated": True,
        "bleed": True,
        "fall": True,
        "to_bleed": 1,
        "cost": 9,
    }
    longer = {name: np.append(values, [hers[name]] * 2000) for name, values in site.items()}
    assert (
        beyond_the_limit(sealed_layout(request), without, [exact_sums(request, longer, tmp_path / "with")])
        == {}
    )


@pytest.mark.parametrize("cohort", [{}, {"cohort": "age > 50"}])
def test_the_rows_beyond_it_have_a_line_in_the_attrition(cohort):
    site = sessions(rows=1)
    site["patient_id"] //= 2
    last = Hospitals({"only": site}).run(STUDY | cohort | {"rows_per_patient": 1}).estimate.criteria[-1]
    assert cause_of_loss(last.condition) == "Beyond a patient's limit of 1"


def test_the_rows_that_count_are_a_fair_sample_of_her_eligible_ones():
    """Like rows lie together in a table, and a tenth of each patient's eligible rows have the event."""
    who, visit = np.divmod(np.arange(3000 * 30), 30)
    table = MemoryTable.of({"patient_id": who, "bleed": visit < 2, "treated": visit < 20})
    question = parse_study(STUDY | {"cohort": "treated", "rows_per_patient": 3})
    kept = in_cohort(question, table, 0, table.rows)
    assert kept.sum() == 9000 and table.read("treated", 0, table.rows)[kept].all()
    assert table.read("bleed", 0, table.rows)[kept].mean() == pytest.approx(0.1, abs=0.01)
    assert np.array_equal(in_cohort(question, table, 1001, 2002), kept[1001:2002])


def test_a_limit_whose_noise_would_swamp_the_cohort_is_refused():
    with pytest.raises(StudyError, match="Lower `rows_per_patient` to 3"):
        Hospitals({"only": sessions()}).run(STUDY | {"rows_per_patient": 5000})


def costs():
    """Three treated patients have a complication that costs as much as 400 usual stays."""
    site = sessions(rows=1, patients=2000)
    site["cost"][np.flatnonzero(site["treated"])[:3]] = 4000
    return site | {"bill": site["cost"]}, site["cost"][site["treated"]].mean() - site["cost"][
        ~site["treated"]
    ].mean()


def test_bounds_that_privacy_sets_are_named():
    """`far_costs_are_cut_in_silence`."""
    found = Hospitals({"only": costs()[0]}).run(COSTS | {"secondary_outcomes": ["bill"]}).estimate
    for key, bounds in (
        ("outcome", found.outcome_bounds),
        ("secondary", found.secondary_outcomes["bill"].outcome_bounds),
    ):
        assert bounds.source == "profile" and bounds.high < 100
        assert any(f"{bounds.high:g}" in each and f"{key}_bounds" in each for each in found.warnings)
    assert "; bill limited to " in limits.notes(found, of_every_outcome=True)[0]


def test_stated_bounds_keep_a_few_far_values():
    site, truth = costs()
    stated = {
        "outcome_bounds": [0, 4000],
        "secondary_outcomes": ["bill"],
        "secondary_bounds": {"Bill": [0, 5000]},
    }
    found = Hospitals({"only": site}).run(COSTS | stated, limits=Limits(mu=1000)).estimate
    bill = found.secondary_outcomes["bill"]
    assert (bill.outcome_bounds.high, bill.outcome_bounds.source) == (5000, "study")
    assert [found.effect.estimate, bill.effect.estimate] == pytest.approx([truth] * 2, rel=0.1)
    assert not any("bound" in each for each in found.warnings)


def test_a_secondary_outcome_keeps_its_bounds_in_a_series():
    stated = {"secondary_outcomes": ["bill"], "secondary_bounds": {"bill": [0, 9]}}
    outcomes = {"bill": {"outcome": "bill", "secondary_outcomes": []}}
    _, other = parse_series(COSTS | stated | {"outcomes": outcomes})
    assert other.study.outcome_bounds == (0, 9) and not other.study.secondary_bounds


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"rows_per_patient": 0}, "from 1 to 10,000"),
        ({"secondary_bounds": {"bil": [0, 1]}}, "'bill'"),
        ({"secondary_bounds": {"bill": [0, math.inf]}}, "`secondary_bounds.bill` must be"),
    ],
)
def test_a_bad_limit_is_named(keys, message):
    with pytest.raises(StudyError, match=message):
        parse_study(COSTS | {"secondary_outcomes": ["bill"]} | keys)
