"""The stated truths, checked against the recorded tables by methods that do not share their formulas."""

from dataclasses import replace

import numpy as np
import pytest

from fedeffect.synth import SCENARIOS, make_world, sample, truths
from fedeffect.synth.care import TREATMENT
from fedeffect.synth.follow_up import HORIZON, LANDMARK
from fedeffect.synth.model import PatientChunk
from fedeffect.synth.patients import FACTORS
from fedeffect.synth.truth import row_truth

PAIRED = [name for name in SCENARIOS if "causes" in make_world(name).variables]


def one_site(name, rows=200_000, seed=0):
    world = make_world(name, seed=seed)
    return replace(world, sites=(replace(world.sites[0], rows=rows),))


def all_rows(world):
    return PatientChunk(world, world.sites[0], 0, world.sites[0].rows)


def errors_from(values, expected):
    """How many standard errors the mean of these values lies from what is expected."""
    values = np.asarray(values, np.float64)
    return abs(values.mean() - expected) / (values.std() / np.sqrt(len(values)))


@pytest.mark.parametrize("name", [name for name in SCENARIOS if name not in ("wide", "contraindicated")])
def test_the_oracle_finds_the_truth(name):
    world = one_site(name, 100_000)
    network = truths(world, [world.study])[0].network
    assert abs(network.oracle - network.effect) < 4 * network.oracle_error


@pytest.mark.parametrize(
    "name", ["meridian", "steps", "waves", "products", "layers", "pockets", "warning-score", *PAIRED]
)
def test_weighting_the_table_by_true_propensities_removes_real_confounding(name):
    world = one_site(name)
    site = sample(world, "hospital_01")
    arm, outcome = (site.table[column].to_numpy() for column in (TREATMENT, world.study.outcome))
    centred, gain = outcome - outcome.mean(), (site.rows.treated - site.rows.control).mean()
    assert errors_from(centred / (site.rows.propensity - 1 + arm), gain) < 4
    assert errors_from(centred / (arm.mean() - 1 + arm), gain) > 8


@pytest.mark.parametrize("name", [name for name in SCENARIOS if name.startswith("unseen-")])
def test_true_propensities_find_the_truth_where_linear_adjustment_does_not(name):
    world = make_world(name, scale=4)
    parts = []
    for site in world.sites:
        rows = PatientChunk(world, site, 0, site.rows)
        columns = [rows.constant(other == site) for other in world.sites]
        for column in world.study.covariates:
            values = rows[column]
            if column in world.levels:
                columns += [values == code for code in range(len(world.levels[column]))]
            else:
                columns += [np.nan_to_num(values), np.isnan(values)]
        truth = row_truth(rows, world.study)
        known = [truth.treated - truth.control, truth.propensity, rows[world.study.outcome], rows[TREATMENT]]
        parts.append(np.array([*known, *columns], np.float64))
    table = np.hstack(parts)
    (gain, propensity, outcome, arm), design = table[:4], table[3:]
    assert errors_from((outcome - outcome.mean()) / (propensity - 1 + arm), gain.mean()) < 4
    fitted = np.linalg.lstsq(design @ design.T, design @ outcome)[0][0]
    assert abs(fitted - gain.mean()) > 3 * truths(world, [world.study], workers=1)[0].network.oracle_error


@pytest.mark.parametrize("name", [name for name in SCENARIOS if not name.startswith("latent")])
def test_no_confounder_is_hidden(name):
    """Other patients at the site, given the same written covariates, have the same chances."""
    world = one_site(name, 2_000)
    rows, study = all_rows(world), world.study
    written = {column: rows[column] for column in (*study.covariates, study.treatment)}
    others = PatientChunk(
        world.having({column: lambda _, v=v: v for column, v in written.items()}), rows.site, 1, 2_000
    )
    assert all((others[factor] != rows[factor]).any() for factor in FACTORS)
    for law in (f"{study.treatment}.propensity", f"{study.outcome}.mean"):
        np.testing.assert_array_equal(others[law], rows[law])


@pytest.mark.parametrize("name", PAIRED)
def test_paired_laws_do_not_depend_on_the_scale(name):
    small, large = (
        PatientChunk(make_world(name, scale, 1), make_world(name).sites[3], 0, 500) for scale in (0.1, 10)
    )
    np.testing.assert_array_equal(small["causes"], large["causes"])
    assert 0.05 < np.corrcoef(small["causes"])[0, 1] < 0.99


def test_subgroups_and_profiles_agree_with_the_rows():
    world = one_site("jagged")
    site = sample(world, "hospital_01")
    gain, age, creatinine = site.rows.treated - site.rows.control, site.table["age"], site.table["creatinine"]
    assert site.truth.subgroups["age_80_plus"].effect == pytest.approx(gain[age.to_numpy() >= 80].mean())
    for profile, effect in zip(world.study.profiles, site.truth.profiles, strict=True):
        alike = (age.to_numpy() == profile["age"]) & np.isclose(creatinine, profile["creatinine"])
        assert alike.any()
        assert gain[alike] == pytest.approx(effect, abs=1e-4)


@pytest.mark.parametrize("name", [name for name in SCENARIOS if name.startswith("latent")])
def test_each_bridge_alone_finds_the_truth(name):
    rows = all_rows(one_site(name, 400_000))
    arm, outcome, weight = rows[TREATMENT], rows["recovery_score"], rows["treatment_bridge"]
    gain = (
        rows.given({TREATMENT: 1})["outcome_bridge"] - rows.given({TREATMENT: 0})["outcome_bridge"]
    ).mean()
    assert errors_from((2 * arm - 1) * weight * (outcome - outcome.mean()), gain) < 4
    for side in (arm, 1 - arm):
        assert errors_from(side * rows["triage_score"] * (outcome - rows["outcome_bridge"]), 0) < 4
        assert errors_from((side * weight - 1) * rows["grip_loss"], 0) < 4


@pytest.mark.parametrize(("name", "landmark"), [("censored", 0), ("landmark", LANDMARK)])
def test_weighting_for_censoring_finds_the_risk_and_dropping_does_not(name, landmark):
    rows = all_rows(one_site(name, 400_000))
    day = rows["days_to_event"]
    kept = day > landmark
    arm = rows["treatment_day"] <= landmark if landmark else rows[TREATMENT] == 1
    assert (arm == rows[TREATMENT])[kept].all()
    event = rows.recorded("readmitted") * (day <= HORIZON)
    followed = np.exp(-rows["censoring.hazard"] * rows["censoring.ratio"] * (day - landmark))
    known = (day > HORIZON) | (rows.recorded("readmitted") + rows["died"] > 0)
    risk = rows["readmitted.mean"]
    assert errors_from((event / followed - risk)[kept], 0) < 4
    assert errors_from((event - risk)[kept & known], 0) > 10
    for measure in ("days_lost", "days_event_free"):
        assert errors_from((rows[measure] - rows[f"{measure}.mean"])[kept], 0) < 4


def test_corruption_spoils_only_the_marked_records():
    corrupt, sound = make_world("corrupt", 0.2), make_world("sound", 0.2)
    pairs = {site.name: (sample(corrupt, site.name), sample(sound, site.name)) for site in sound.sites}
    assert all(spoilt.truth == clean.truth for spoilt, clean in pairs.values())
    differing = tuple(name for name, (spoilt, clean) in pairs.items() if not spoilt.table.equals(clean.table))
    assert differing == corrupt.marks["corrupt"]
    assert (differing[0], len(differing)) == ("hospital_01", 5)


def test_a_patients_admissions_share_their_age_and_their_luck():
    rows = all_rows(one_site("repeated", 50_000))
    again = rows["patient_id"][1:] == rows["patient_id"][:-1]
    residual = rows["readmitted"] - rows["readmitted.mean"]
    assert again.mean() == pytest.approx(2 / 3, abs=0.02)
    assert (np.diff(rows["age"])[again] == 0).all()
    assert np.corrcoef(residual[1:][again], residual[:-1][again])[0, 1] > 0.3


def test_the_wide_study_has_a_thousand_mostly_rare_covariates():
    world = one_site("wide", 5_000)
    table = sample(world, "hospital_01").table
    assert len(world.study.covariates) == 1_000
    assert sum(np.mean(table[name]) < 0.01 for name in world.columns if name.startswith("code_")) > 600


def test_adjusting_for_all_that_is_recorded_leaves_the_hidden_confounding():
    rows = all_rows(one_site("latent", 60_000))
    seen = [
        rows[name] for name in (TREATMENT, "prognosis", "hidden.odds", "z.age", "triage_score", "grip_loss")
    ]
    fitted = np.linalg.lstsq(np.column_stack([*seen, rows.constant(1)]), rows["recovery_score"])[0][0]
    network = truths(rows.world, [rows.world.study])[0].network
    assert abs(fitted - network.effect) > 5 * network.oracle_error
