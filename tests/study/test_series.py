"""What the studies of a series are."""

import tomllib
from pathlib import Path

import pytest

from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series

MAIN = {
    "treatment": "drug",
    "outcome": "died",
    "outcome_type": "survival",
    "cohort": "age >= 18 AND hospice = 0",
    "covariates": ["age", "sex", "payer"],
    "modifiers": ["age", "payer"],
    "follow_up": {"time": "days", "horizon": 90},
}


def variant(**changes):
    return parse_series(MAIN | {"variants": {"v": changes}})[1]


def test_each_variant_is_the_study_that_one_would_write_out():
    members = parse_series(
        MAIN
        | {"title": "T", "outcomes": {"cost": {"outcome": "cost", "outcome_type": "continuous"}}}
        | {"variants": {"short": {"follow_up": {"horizon": 30}}, "lean": {"drop_covariates": ["Payer"]}}}
    )
    lean = {"covariates": ["age", "sex"], "modifiers": ["age"]}
    short = {"follow_up": {"time": "days", "horizon": 30}}
    cost = {"outcome": "cost", "outcome_type": "continuous", "follow_up": None}
    expected = {"main": {}, "short": short, "lean": lean}
    expected |= {"cost": cost, "cost, lean": cost | lean}
    assert [(member.name, member.study) for member in members] == [
        (name, parse_study(MAIN | changes | {"title": f"T: {name}"})) for name, changes in expected.items()
    ]
    assert [member.changes for member in members[:3]] == [
        (),
        ("follow_up.horizon: 30",),
        ("covariates without payer", "modifiers without payer"),
    ]


def test_the_keys_by_which_earlier_releases_shared_models_are_accepted_and_change_nothing():
    assert parse_study(MAIN | {"fit_cohort": "", "fit_horizon": 365}) == parse_study(MAIN)
    assert variant(seed=1, fit_cohort="").study == variant(seed=1).study


@pytest.mark.parametrize(
    ("document", "cause"),
    [
        ({"variants": {"v": {"restict": "a"}}}, "Did you mean 'restrict'"),
        ({"variants": {"v": {"drop_covariates": ["payor"]}}}, "In 'v'.*Did you mean 'payer'"),
        ({"variants": {"v": {"add_covariates": ["age"]}}}, "In 'v'.*twice"),
        ({"variants": {"v": {"restrict": "a) OR (b"}}}, "In 'v': Cannot read"),
        ({"variants": {"v": {"follow_up": {"horizn": 3}}}}, "Did you mean 'horizon'"),
        ({"variants": {"v": {}}}, "changes nothing"),
        ({"variants": {"Main": {"seed": 1}}}, "would be called"),
        ({"variants": {str(k): {"seed": k} for k in range(500)}}, "at most 500"),
        ({"outcomes": ["a", "b"]}, r"\[outcomes.NAME\]"),
        ({"outcomes": {"a": {"cohort": "x"}}}, "Unknown .* key 'cohort'"),
    ],
)
def test_a_mistake_names_its_study(document, cause):
    with pytest.raises(StudyError, match=cause):
        parse_series(MAIN | document)


def test_the_example_is_a_series_of_twelve():
    path = Path(__file__).parents[2] / "examples/series/readmission.toml"
    assert len(parse_series(tomllib.loads(path.read_text()))) == 12


def test_each_study_stands_under_its_own_outcome():
    outcomes = {"stroke": {"outcome": "stroke", "follow_up": {"time": "days"}}}
    variants = {"cardiac": {"outcome": "cardiac_death", "follow_up": {"time": "days"}}}
    members = parse_series(MAIN | {"outcomes": outcomes, "variants": variants})
    assert {member.name: member.measure for member in members} == {
        "main": "Risk difference in died",
        "cardiac": "Risk difference in cardiac_death",
        "stroke": "Risk difference in stroke",
    }


def test_a_variant_of_the_horizon_is_run_for_the_one_outcome_that_has_one():
    timed = {"outcome_type": "survival", "follow_up": MAIN["follow_up"]}
    sections = {"outcomes": {"timed": timed}, "variants": {"short": {"follow_up": {"horizon": 30}}}}
    members = parse_series(MAIN | {"outcome_type": "binary", "follow_up": None} | sections)
    assert [member.name for member in members] == ["main", "timed", "timed, short"]


@pytest.mark.parametrize("section", ["variants", "outcomes"])
def test_a_misspelt_derived_column_is_not_dropped(section):
    main = MAIN | {"outcome": "injury", "derived": {"injury": "rise > 1"}}
    with pytest.raises(StudyError, match=r"'injruy'. Did you mean 'injury'"):
        parse_series(main | {section: {"strict": {"derived": {"injruy": "rise > 2"}}}})
    others = {"outcomes": {"death": {"outcome": "died", "follow_up": {"time": "days"}}}}
    assert (
        len(parse_series(main | others | {"variants": {"strict": {"derived": {"injury": "rise > 2"}}}})) == 4
    )


@pytest.mark.parametrize(
    ("outcome", "changes"),
    [
        ({"derived": {"event": "stroke = 1"}}, {"derived": {"event": "died = 1 AND cardiac = 1"}}),
        ({"derived": {"hit": "stroke = 1"}}, {"derived": {"event": "died = 1 AND cardiac = 1"}}),
        ({"outcome": "stroke", "follow_up": {"time": "stroke_days"}}, {"follow_up": {"time": "known_days"}}),
    ],
)
def test_a_variant_does_not_overwrite_what_defines_another_outcome(outcome, changes):
    base = MAIN | {"outcome": "event", "derived": {"event": "hit", "hit": "died = 1"}}
    members = parse_series(base | {"outcomes": {"stroke": outcome}, "variants": {"strict": changes}})
    assert [member.name for member in members] == ["main", "strict", "stroke"]


def test_a_key_that_was_written_below_the_derived_columns_is_not_dropped():
    everyone = {key: value for key, value in MAIN.items() if key != "cohort"}
    with pytest.raises(StudyError, match=r"`cohort` is under \[derived\]"):
        parse_study(everyone | {"derived": {"cohort": "age >= 75"}})
    assert parse_study(
        MAIN | {"cohort": "cohort", "derived": {"cohort": "age >= 75", "spare": "age + 1"}}
    ).derived


def test_a_cohort_that_was_written_below_the_subgroups_is_not_one_of_them():
    everyone = {key: value for key, value in MAIN.items() if key != "cohort"}
    for parse, more in ((parse_study, {}), (parse_series, {"variants": {"v": {"seed": 1}}})):
        with pytest.raises(StudyError, match=r"`cohort` is under \[subgroups\]"):
            parse(everyone | {"subgroups": {"cohort": "age >= 75"}} | more)


def test_a_derived_column_with_a_keys_name_may_serve_one_study_of_a_series():
    plain = {key: value for key, value in MAIN.items() if key not in ("cohort", "follow_up")}
    derived = {"follow_up": "stop - start", "cohort": "age >= 75"}
    timed = {"outcome_type": "survival", "follow_up": {"time": "follow_up", "horizon": 90}}
    sections = {"outcomes": {"timed": timed}, "variants": {"old": {"restrict": "cohort"}}}
    assert len(parse_series(plain | {"outcome_type": "binary", "derived": derived} | sections)) == 4
