"""Whole studies of OMOP tables, in which nobody names what confounds."""

from functools import partial

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining.totals.judging.omitted_bias import foreseen_biases
from fedeffect.local import inprocess
from fedeffect.local.inprocess import run_study
from fedeffect.messages.cohort.concept_counts import ConceptCount, ConceptCounts
from fedeffect.messages.pooled import PooledScore
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.worlds.wards import redrawn

STUDY = cdm.study(negative_controls=["nail"], concepts={"nail": [cdm.NAIL]})
CODES = np.arange(1000, 1200)


def hospital(seed, patients, confounding=1.0, censoring=0.0, decisive=False, usual_days=1500):
    """The drug does nothing. Half of the codes make both it and each outcome likelier."""
    rng = np.random.default_rng(seed)
    shares = np.geomspace(0.3, 0.03, len(CODES))
    has = rng.random((patients, len(CODES))) < shares
    sickness = (has - shares) @ (0.25 * (-1) ** np.arange(len(CODES)))
    chances = expit(confounding * 0.8 * sickness + 12 * decisive * has[:, 0])
    treated = rng.random(patients) < chances
    bleeds, nails = np.ceil(rng.exponential(usual_days * np.exp(-0.7 * sickness), (2, patients))).clip(1, 900)
    leaves = np.ceil(rng.exponential(900 * np.exp(-censoring * treated * sickness))).clip(1, 900)
    database = cdm.Database()
    database.rows["concept"] += [(int(code), f"Code {code}", "Condition", "S") for code in CODES]
    for person in range(patients):
        drug = cdm.TARGET_PILL if treated[person] else cdm.COMPARATOR_PILL
        found = (drug, 0, None, 90), (cdm.GUT_BLEED, bleeds[person]), (cdm.NAIL, nails[person])
        database.patient(person, *found, periods=[(-500, leaves[person])], born=1920 + person % 60)
        database.rows["condition_occurrence"] += [(person, int(code), -100) for code in CODES[has[person]]]
    return database, chances


def study_of(folder, sizes, seed=0, study=STUDY, **options):
    """The estimate, and each patient's true propensity."""
    tables = {}
    propensities = []
    for at, size in enumerate(sizes, start=seed * len(sizes)):
        (folder / str(at)).mkdir()
        database, chances = hospital(at, size, **options)
        tables[f"site{at}"] = cdm.compiled(database, folder / str(at), study)
        propensities.append(chances)
    return run_study(parse_study(study).question(), tables).estimate, np.concatenate(propensities)


def estimate_of(folder, sizes, **options):
    return study_of(folder, sizes, **options)[0]


def check_of(estimate, name):
    (check,) = (each for each in estimate.diagnostics if each.name == name)
    return check


@pytest.mark.parametrize("censoring", [0.0, 1.0])
def test_confounding_by_codes_that_nobody_named_is_removed(tmp_path, censoring):
    estimate = estimate_of(tmp_path, (6000, 3000, 500, 15), censoring=censoring)
    assert -0.05 < estimate.effect.low < 0 < estimate.effect.high < 0.05
    assert estimate.estimands.hazard_ratio.low < 1 < estimate.estimands.hazard_ratio.high < 1.25
    assert check_of(estimate, "negative_controls").verdict == "pass"
    history = estimate.history
    assert 0.05 < history.before.usual < 0.07 and history.after.usual < 0.012
    assert check_of(estimate, "history_balance").verdict == "pass"
    assert not any("adjusted only" in each for each in estimate.warnings)


def test_the_flags_that_are_checked_are_those_that_patients_have(tmp_path):
    """The noise adds one on average, and over two in a sixth of its draws."""
    tables = {f"site{at}": cdm.compiled(hospital(at, 2500)[0], tmp_path, STUDY) for at in range(2)}
    runs = (run_study(parse_study(STUDY).question(), tables, **redrawn(draw)) for draw in range(7))
    assert np.median([each.estimate.history.flags for each in runs]) == pytest.approx(len(CODES), abs=2)


def test_censoring_by_codes_that_have_no_part_in_treatment_is_allowed_for(tmp_path):
    """The sicker of the treated leave sooner, and the propensity score says nothing of who they are."""
    estimate = estimate_of(tmp_path, (9000, 6000, 500), confounding=0.0, censoring=1.2, usual_days=500)
    ratio = estimate.estimands.hazard_ratio
    assert abs(estimate.effect.estimate) < 0.025 and abs(np.log(ratio.estimate)) < 0.06
    assert ratio.high / ratio.low < 1.15


def test_the_histogram_of_overlap_has_about_the_true_tails(tmp_path):
    """One draw of the noise moves its spread by about 13%."""
    made = [hospital(seed, 2500, confounding=0.4) for seed in range(2)]
    tables = {f"site{at}": cdm.compiled(database, tmp_path, STUDY) for at, (database, _) in enumerate(made)}
    spreads = []
    for draw in range(6):
        overlap = run_study(parse_study(STUDY).question(), tables, **redrawn(draw)).estimate.overlap
        middles = np.convolve(overlap.edges, [0.5, 0.5], "valid")
        spreads.append(np.sqrt(np.cov(middles, fweights=np.add(overlap.treated, overlap.control))))
    assert np.mean(spreads) == pytest.approx(np.concatenate([each for _, each in made]).std(), rel=0.2)


def test_trimming_removes_about_as_many_patients_as_are_truly_out_of_range(tmp_path):
    study = STUDY | {"trim": [0.3, 0.7]}
    estimate, propensities = study_of(tmp_path, (2500, 2500), study=study, confounding=0.6)
    (trimmed,) = (each.lost for each in estimate.attrition if each.step == "trimmed by propensity")
    assert trimmed == pytest.approx(np.count_nonzero(abs(propensities - 0.5) > 0.2), rel=0.5)


def test_a_code_that_decides_the_treatment_fails_the_check_of_balance(tmp_path, monkeypatch):
    common = tuple(ConceptCount(int(code), f"Code {code}", "Condition", 100) for code in CODES[::2])
    counts = ConceptCounts(concepts=common, sampled=None, raised_by=0, unlisted=None)
    monkeypatch.setattr(
        inprocess, "RegisteredSite", partial(inprocess.RegisteredSite, concepts=lambda: counts)
    )
    estimate = estimate_of(tmp_path, (2000, 2000), decisive=True)
    check = check_of(estimate, "history_balance")
    assert check.verdict == "fail" and check.sentence in estimate.warnings
    assert estimate.history.after.imbalanced == 1
    worst, *others = estimate.history.worst
    assert (worst.concept, worst.days, worst.after) == (1000, (-365, -1), estimate.history.after.largest)
    assert "'Code 1000' (concept 1000) in days -365 to -1" in check.sentence
    assert len(others) == 9 and all(flag.concept in CODES[::2] for flag in others)
    shares = {flag.concept: flag.share for flag in estimate.history.common}
    assert len(shares) == 15 and set(shares) <= set(CODES[::2])
    assert [*shares.values()] == sorted(shares.values(), reverse=True)


def test_a_cohort_too_small_for_any_flag_says_what_it_is_adjusted_for(tmp_path):
    estimate = estimate_of(tmp_path, (70,), confounding=0.0)
    assert not estimate.history
    assert estimate.warnings[0].startswith(
        "The estimate is adjusted only for age, index_year, no_prior_outcome, sex."
    )


def test_what_a_modifier_in_other_units_would_do_is_foreseen_beside_the_scores(tmp_path):
    tables = {"only": cdm.compiled(hospital(0, 1500)[0], tmp_path, STUDY)}
    request = PooledScore.read(run_study(parse_study(STUDY), tables).request)
    age = (request.question.covariates.index("age"),)
    assert 0 < foreseen_biases(request, {age: 0.0})[age].modifies < 0.02
