"""A site that changed from one revision of ICD to the next, while the study names codes of one."""

import numpy as np
import pytest

from tests.cohort.vetting.test_constant_outcomes import refusals
from tests.worlds.declaring import questions, settled
from tests.worlds.wards import wards

ROWS = 4000
NINTH, TENTH = ("428", "486", "599.0"), ("i50", "j18", "n39.0")


def coded(usual, other, share, count=3, changed=1):
    """The first sites have the other codes for an early `share` of their patients."""
    sites, random = wards(*[ROWS] * count), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        site["early"] = 1.0 * (random.random(ROWS) < share)
        illness = random.choice(3, ROWS, p=[0.2, 0.5, 0.3])
        site["dx"] = np.array([usual, other], object)[site["early"].astype(int) * (at < changed), illness]
    return sites


def refused(sites, outcome="dx = 'i50'", **study):
    return refusals(sites, outcome=outcome, outcome_type="binary", **study)


@pytest.mark.parametrize(
    ("sites", "study"),
    [
        ((TENTH, NINTH, 0.75), {}),
        ((TENTH, NINTH, 0.15), {"outcome": "dx LIKE 'I5%'"}),
        ((TENTH, NINTH, 0.5, 2), {}),
        ((("e11.9", *TENTH[1:]), NINTH, 0.5), {"outcome": "dx LIKE 'E11%'"}),
        ((TENTH, NINTH, 0.5), {"outcome": "dx LIKE 'I%'"}),
        ((NINTH, TENTH, 0.5), {"outcome": "dx = '428'"}),
        ((TENTH, NINTH, 0.5), {"outcome": "died", "cohort": "dx <> 'i50'"}),
        ((TENTH, NINTH, 0.15), {"outcome": "failing", "derived": {"failing": "dx IN ('i50', 'j18')"}}),
    ],
)
def test_a_site_that_is_midway_between_two_systems_of_codes_is_refused(sites, study):
    found = refused(coded(*sites), **study)
    assert list(found) == ["site_0"] and "another system" in found["site_0"]


@pytest.mark.parametrize(
    "study",
    [
        {"cohort": "early = 0"},
        {"outcome": "dx IN ('i50', '428')"},
        {"outcome": "dx = 'i50' OR dx LIKE '428%'"},
        {"outcome": "died", "cohort": "dx LIKE 'J%'"},
        {"outcome": "died", "subgroups": {"failing": "dx = 'i50'"}},
        {"outcome": "died", "covariates": ["age", "dx"]},
    ],
    ids=repr,
)
def test_it_stays_in_a_study_that_allows_for_the_change(study):
    assert not refused(coded(TENTH, NINTH, 0.3), **study)


@pytest.mark.parametrize(
    ("usual", "other"),
    [
        (TENTH, ("i50", "c50", "o80")),
        (TENTH, ("i50", "999", "000")),
        (TENTH, ("i50", "none", "n/k")),
        (NINTH, ("428", "v27.0", "e888")),
        (("99213", "99214", "27447"), ("99213", "j1745", "g0439")),
    ],
)
def test_other_patients_and_fillers_are_no_other_system(usual, other):
    assert not refused(coded(usual, other, 0.5), f"dx = '{usual[0]}'")


@pytest.mark.parametrize(
    ("codes", "outcome"),
    [
        (("w19", "e888.9"), "dx LIKE 'W19%' OR dx LIKE 'E888%'"),
        (("z51.5", "v66.7"), "dx IN ('z51.5', 'v66.7')"),
        (("none", "none"), "dx <> 'none'"),
    ],
)
def test_a_word_or_a_lettered_code_of_the_ninth_revision_names_no_revision(codes, outcome):
    assert not refused(coded((codes[0], *TENTH[1:]), (codes[1], *NINTH[1:]), 0.4), outcome)


def test_a_change_of_system_at_every_site_is_found():
    sites = coded(TENTH, NINTH, 0.5, changed=3)
    assert len(questions(sites, outcome="dx = 'i50'", outcome_type="binary")) == 3


def test_wards_of_both_shapes_are_one_system_once_that_is_declared():
    sites = coded(("b12", "c14", "101"), ("b12", "202", "303"), 0.5, changed=3)
    assert settled(sites, outcome="dx = 'b12'", outcome_type="binary").effect


@pytest.mark.parametrize(
    ("systems", "outcome", "cause"),
    [
        ('["ICD-10"]', "dx IN ('i50', '428')", "than the dictionary's"),
        ('["ICD-9", "ICD-10"]', "dx = 'i50'", "Name both systems' codes"),
        ('["ICD-9", "ICD-10"]', "dx IN ('i50', '428')", None),
    ],
)
def test_sites_and_studies_are_held_to_the_declared_systems(systems, outcome, cause):
    line = f"columns.dx.systems = {systems}"
    found = questions(coded(TENTH, NINTH, 0.5), line, outcome=outcome, outcome_type="binary")
    assert [cause in reason for reason in found.values()] == [True] * bool(cause)
