"""A study of derived columns is the study of an extract that has them, and gets round no check."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from fedeffect.client.profiles import effects
from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.bundle import Bundle
from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.planning.cohort.bound import bounding_columns, most_rows
from fedeffect.planning.planner import first_step
from fedeffect.site import answers
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

DERIVED = {
    "bmi": "weight / (height * height)",
    "failure": "code LIKE 'I50%'",
    "stay": "left_on - came_on",
    "old": "age >= 70",
}
STUDY = {
    "treatment": "dose > 0.5 * weight",
    "outcome": "stay",
    "outcome_type": "continuous",
    "covariates": ["age", "bmi", "failure"],
    "modifiers": ["bmi"],
    "cohort": "bmi < 40",
    "subgroups": {"old": "old", "failure": "failure"},
    "derived": DERIVED,
}


def columns(seed, rows=2500):
    draw = np.random.default_rng(seed)
    weight, height = draw.normal(80, 10, rows).round(), draw.normal(1.7, 0.08, rows).round(2)
    code = draw.choice(["I50.1", "I50.9", "E11.9", "J44.0", "N18.3"], rows)
    bmi, failure = weight / (height * height), np.char.startswith(code, "I50")
    treated = draw.random(rows) < 0.25 + 0.3 * failure + 0.01 * np.clip(bmi - 27, -10, 10)
    stay = np.rint(draw.normal(10 + 3 * failure + 0.2 * bmi - 2 * treated, 2))
    came_on = np.datetime64("2024-01-01") + draw.integers(0, 300, rows)
    raw = {
        "patient_id": np.arange(rows),
        "age": draw.integers(40, 90, rows),
        "weight": weight,
        "height": height,
    }
    raw |= {"code": code, "dose": weight * (0.25 + treated / 2), "came_on": came_on}
    return raw | {"left_on": came_on + stay.astype(int)}, {
        "bmi": bmi,
        "failure": failure,
        "stay": stay,
        "t": treated,
    }


def estimate(study, change=lambda raw, made: raw, first=lambda raw: raw, **options):
    drawn = [columns(seed) for seed in range(5)]
    tables = {
        f"s{k}": MemoryTable.of(change(first(raw) if k == 0 else raw, made))
        for k, (raw, made) in enumerate(drawn)
    }
    return run_study(parse_study(study), tables, **options).estimate


def test_the_estimate_is_that_of_an_extract_with_the_columns():
    exact = {"limits": Limits(min_cell=1)}
    derived = estimate(STUDY, **exact)
    plain = STUDY | {"treatment": "t", "derived": {}, "subgroups": {"old": "age >= 70", "failure": "failure"}}
    extracted = estimate(plain, lambda raw, made: raw | made, **exact)
    assert derived.effect.low < -2 < derived.effect.high
    assert derived.rows == extracted.rows
    assert derived.effect.estimate == pytest.approx(extracted.effect.estimate, abs=0.01)
    for name, subgroup in extracted.subgroups.items():
        assert derived.subgroups[name].rows == subgroup.rows
        assert derived.subgroups[name].estimate == pytest.approx(subgroup.estimate, abs=0.02)


def test_a_profile_may_give_a_derived_modifier_or_its_sources():
    run = run_study(parse_study(STUDY), {f"s{k}": MemoryTable.of(columns(k)[0]) for k in range(3)})
    bundle = Bundle("", 1, "", run.estimate, run.request, run.summaries, opening=run.opening)
    (given,) = effects(bundle, pa.table({"bmi": [25.0]}), None)
    assert given and [given] == effects(bundle, pa.table({"weight": [64], "height": [1.6]}), None)


ICD9 = {"I50.1": "428.1", "I50.9": "428.9", "E11.9": "250.00", "J44.0": "496", "N18.3": "V45.1"}


@pytest.mark.parametrize(
    ("first", "reason"),
    [
        (lambda raw: raw | {"weight": raw["weight"] * 2.2}, "'weight' seems to be in other units"),
        (
            lambda raw: raw | {"code": [ICD9[code] for code in raw["code"]]},
            "'code' is partly in another system",
        ),
        (lambda raw: raw | {"dose": np.where(raw["age"] < 45, 9999, raw["dose"])}, "code for 'unknown'"),
        (lambda raw: raw | {"came_on": raw["age"]}, "'stay' holds dates"),
        (lambda raw: {name: raw[name] for name in raw if name != "dose"}, "no column 'dose'"),
    ],
)
def test_a_miscoded_source_keeps_its_site_out(first, reason):
    site, *others = estimate(STUDY, first=first).sites
    assert site.status == "not_estimable" and reason in site.reason
    assert {other.status for other in others} == {"included"}


def test_a_derived_covariate_that_gives_the_outcome_away_is_refused():
    study = STUDY | {"covariates": ["bmi", "twice"], "derived": DERIVED | {"twice": "2 * billed"}}
    site = estimate(
        study,
        lambda raw, made: raw | {"billed": made["stay"] if "leaks" in raw else raw["age"] / 4},
        lambda raw: raw | {"leaks": raw["age"]},
    ).sites[0]
    assert "gives the outcome away" in site.reason


@pytest.mark.parametrize(
    ("cohort", "inside", "most"),
    [
        ("old AND bmi > 30", lambda raw, made: (raw["age"] >= 70) & (made["bmi"] > 30), 1200),
        ("failure", lambda raw, made: made["failure"], 1200),
        ("failure = 0 OR NOT old", lambda raw, made: ~made["failure"] | (raw["age"] < 70), 2600),
        ("age LIKE '4%'", lambda raw, made: raw["age"] < 50, 2600),
        ("NOT age > weight", lambda raw, made: raw["age"] <= raw["weight"], 2600),
    ],
)
def test_the_bound_on_a_cohort_holds(cohort, inside, most):
    question, (raw, made) = parse_study(STUDY | {"cohort": cohort}), columns(0)
    table = MemoryTable.of(raw)
    profile = standing_profile(
        table, bounding_columns(question) & {*table.kinds}, Limits(), Workspace(Path())
    )
    assert inside(raw, made).sum() <= most_rows(question, profile, table.rows) <= most


def test_two_studies_that_give_one_name_to_different_formulas_share_no_kept_file(tmp_path):
    raw, _ = columns(0, 60_000)
    table, workspace = MemoryTable.of(raw), Workspace(tmp_path, store=WorkStore(tmp_path / "common"))
    for age in (70, 80):
        question = parse_study(
            STUDY | {"cohort": "old", "derived": DERIVED | {"old": f"age >= {age}"}}
        ).question()
        draft = answers.answer(first_step(question).request, "s", table, Limits(), workspace)
        assert draft.summary.arrays["rows"].sum() == (raw["age"] >= age).sum()


@pytest.mark.parametrize("formula", ["1e6 * ((n = 17) * secret + (n = 18)) + age", "1e6 * (n = 17) * secret"])
def test_an_outcome_written_for_one_patient_looks_the_same_whatever_their_secret(formula):
    study = STUDY | {
        "outcome": "y",
        "cohort": None,
        "derived": DERIVED | {"y": formula},
        "covariates": ["bmi"],
    }
    study |= {} if "age" in formula else {"outcome_bounds": [0, 1e6]}  # nobody else has a value

    def draws(secret):
        raw, _ = columns(0)
        raw |= {"n": raw["patient_id"], "secret": np.where(raw["patient_id"] == 17, secret, raw["age"] % 2)}
        tables = {"s": MemoryTable.of(raw)}
        effects = [
            run_study(parse_study(study | {"seed": seed}), tables).estimate.effect for seed in range(32)
        ]
        return np.array([(each.high - each.low, each.estimate) for each in effects]).T

    without, found = draws(0), draws(1)
    assert found[0].mean() == pytest.approx(without[0].mean(), rel=0.2)  # the width has noise of its own
    assert np.abs(np.log(found.std(1) / without.std(1))).max() < np.log(2.2)
    assert abs(found[1].mean() - without[1].mean()) < 1.5 * without[1].std()


def test_a_site_that_lacks_a_source_lacks_only_what_is_derived_from_it():
    study = STUDY | {"covariates": ["age", "bmi"]}
    found = estimate(study, first=lambda raw: {name: raw[name] for name in raw if name != "code"})
    assert found.sites[0].status == "included"
    assert (found.subgroups["failure"].omitted, found.subgroups["old"].omitted) == (("s0",), ())
