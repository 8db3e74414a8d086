"""A change touches only the keys that it names, says so with their values, and outdates their labels."""

import copy
import datetime
import json
from contextlib import suppress

import pytest
import tomli_w
from hypothesis import given, settings
from hypothesis import strategies as st

from fedeffect.study.model import SiteChoice, StudyError
from fedeffect.study.omop.sets import ConceptSet, as_set
from fedeffect.study.other_outcomes import other_outcomes
from fedeffect.study.parse import parse_study, read_document
from fedeffect.study.series import outcome_definition, parse_series
from fedeffect.study.terms import terms_of

FLAT = {
    "treatment": "drug = 'a'",
    "outcome": "event",
    "outcome_type": "survival",
    "covariates": ["age"],
    "negative_controls": ["cyst", "wart"],
    "derived.event": "rise > 1",
    "follow_up.time": "time",
    "follow_up.horizon": 90,
}
OMOP = {
    "outcome": "event",
    "covariates": ["lately"],
    "follow_up.horizon": 365,
    "new_users": {"target": "a", "comparator": "b"},
    "concepts": {"a": [1], "b": [2], "event": {"include": [3]}, "stay": [4]},
    "lookbacks.lately.concepts": "stay",
}
DATES = [datetime.date(year, 1, 1) for year in (2015, 2018, 2020)]

# For each key, values by the words that describe them.
SHARED = {
    "trim": {"0.05 to 0.95": [0.05, 0.95], "0.05 to 0.9": [0.05, 0.9]},
    "estimand": {"att": "att", "overlap": "overlap"},
    "noise": {"2": 2, "3": 3},
    "subgroups.old": {"age > 65": "age > 65", "age > 75": "age > 75"},
    "subgroups.young": {"age < 30": "age < 30", "age < 40": "age < 40"},
    "coverage.required": {"x": ["x"], "x, y": ["x", "y"]},
    "coverage.wait_s": {"5": 5, "1234567": 1234567},
    "sites.exclude": {"p": ["p"], "p, q": ["p", "q"]},
}
OF_FLAT = SHARED | {
    "follow_up.on_treatment.stop": {"s1": "s1", "s2": "s2"},
    "follow_up.on_treatment.lag": {"7": 7, "0.5": 0.5},
    "follow_up.on_treatment.switch": {"w1": "w1", "w2": "w2"},
    "follow_up.times.cyst": {"c1": "c1", "c2": "c2"},
    "follow_up.times.wart": {"t1": "t1", "t2": "t2"},
    "derived.event": {"rise > 2": "rise > 2", "rise > 3": "rise > 3"},
}
OF_OMOP = SHARED | {
    "new_users.on_treatment.gap_days": {"60": 60, "0": 0},
    "new_users.on_treatment.lag_days": {"7": 7, "14": 14},
    "new_users.on_treatment.censor_at_switch": {"false": False},
    "new_users.covariate_days": {"-9 to -1": [[-9, -1]], "-9 to -1, -3 to 0": [[-9, -1], [-3, 0]]},
    "new_users.study_period": {"2015-01-01 to 2018-01-01": DATES[:2], "2018-01-01 to 2020-01-01": DATES[1:]},
    "new_users.outcome_washout_days": {"0": 0, "30": 30},
    "new_users.censor_at": {"stay": ["stay"]},
    "lookbacks.lately.days": {"-30 to -1": [-30, -1], "-90 to -1": [-90, -1]},
    "lookbacks.lately.take": {"count": "count", "days": "days"},
}
DESIGNS = [
    (FLAT | {"follow_up.on_treatment.stop": "s", "coverage": {}}, OF_FLAT),
    (OMOP | {"new_users.on_treatment": {}, "coverage": {}}, OF_OMOP),
]


def nested(keys):
    document = {}
    for path, value in keys.items():
        *parents, last = path.split(".")
        table = document
        for name in parents:
            table = table.setdefault(name, {})
        table[last] = copy.deepcopy(value)
    return document


def varied(base, changes, section="variants"):
    return parse_series(nested(base) | {section: {"v": nested(changes)}})[1]


@pytest.mark.parametrize(("base", "choices"), DESIGNS, ids=["flat", "omop"])
@settings(max_examples=150, derandomize=True, deadline=None)
@given(data=st.data())
def test_a_random_variant_is_the_study_written_out_and_says_just_what_differs(base, choices, data):
    some = st.fixed_dictionaries(
        {}, optional={key: st.sampled_from([*each]) for key, each in choices.items()}
    )
    old, new = data.draw(some), data.draw(some.filter(bool))
    main, changes = ({key: choices[key][words] for key, words in each.items()} for each in (old, new))
    member = varied(base | main, changes)
    expected = parse_study(nested(base | main | changes))
    assert (member.study.question(), member.study.coverage) == (expected.question(), expected.coverage)
    assert {*member.changes} == {f"{key}: {words}" for key, words in new.items() - old.items()}


@pytest.mark.parametrize(("base", "choices"), DESIGNS, ids=["flat", "omop"])
def test_a_value_of_any_type_gives_a_study_or_a_message(base, choices):
    paths = {*base, *choices, "labels.outcome", "secondary_outcomes", "concepts.event.death", "restrict"}
    for path in {each.rsplit(".", depth)[0] for each in paths for depth in range(3)}:
        for value in ("", "x", 1, True, None, [], [1], ["x"], [[1, 2]], {}, {"x": 1}, {"x": {}}):
            for section in ("variants", "outcomes"):
                with suppress(StudyError):
                    assert parse_series(nested(base) | {section: {"v": nested({path: value})}})


def test_a_list_that_the_main_study_lacks_is_described():
    assert varied(FLAT, {"secondary_outcomes": ["bled"]}).changes == ("secondary_outcomes with bled",)


def test_an_empty_text_takes_a_key_away_at_any_depth():
    main = FLAT | {"follow_up.on_treatment": {"stop": "s", "switch": "w"}, "trim": [0.1, 0.9]}
    for key in ("follow_up.on_treatment.stop", "follow_up.on_treatment", "trim"):
        assert varied(main, {key: ""}).changes == (f"{key}: none",)
    with pytest.raises(StudyError, match="Did you mean 'stop'"):
        varied(main, {"follow_up.on_treatment.stopp": ""})


@pytest.mark.parametrize(
    ("main", "changes", "expected"),
    [
        ({"only": ["a", "b", "c"]}, {"exclude": ["c"]}, SiteChoice(only=("a", "b"))),
        ({"only": ["a", "b"]}, {"exclude": ["c"]}, SiteChoice(only=("a", "b"))),
        ({"only": ["a"]}, {"exclude": ["a"]}, SiteChoice(exclude=("a",))),
        ({"exclude": ["a"]}, {"only": ["b"]}, SiteChoice(only=("b",))),
    ],
)
def test_leaving_out_one_of_the_chosen_sites_brings_in_no_other(main, changes, expected):
    assert varied(FLAT | {"sites": main}, {"sites": changes}).study.sites == expected


@pytest.mark.parametrize(
    ("section", "written", "expected"),
    [
        ("variants", {"death": True}, ConceptSet(include=(3,), during="stay", death=True)),
        ("variants", {"include": [5]}, ConceptSet(include=(5,), during="stay")),
        ("variants", [5], ConceptSet(include=(5,))),
        ("variants", "set.json", ConceptSet(include_only=(7,))),
        ("outcomes", {"include_only": [5]}, ConceptSet(include_only=(5,))),
        ("outcomes", [5], ConceptSet(include=(5,))),
        ("outcomes", "set.json", ConceptSet(include_only=(7,))),
    ],
)
def test_a_concept_set_is_changed_by_key_or_defined_anew(section, written, expected, tmp_path):
    document = nested(OMOP | {"concepts.event.during": "stay", f"{section}.v.concepts.event": written})
    (tmp_path / "set.json").write_text(json.dumps({"items": [{"concept": {"CONCEPT_ID": 7}}]}))
    (tmp_path / "s.toml").write_text(tomli_w.dumps(document))
    main, other = (each.study for each in parse_series(read_document(tmp_path / "s.toml")))
    assert as_set(other.concepts["event"]) == expected
    assert outcome_definition(main) != outcome_definition(other)
    assert terms_of(other).outcome == "event as redefined"


def test_an_outcome_that_may_or_may_not_be_a_composite_is_questioned():
    with pytest.raises(StudyError, match="death alone"):
        varied(OMOP, {"concepts.event.death": True}, "outcomes")


def test_a_variant_does_not_overwrite_another_outcomes_concepts():
    sections = {
        "outcomes.kidney.concepts.event": [5],
        "variants.narrow.concepts.event": {"include": [3], "exclude": [30]},
        "variants.wide.concepts.event": {"include": [3], "include_only": [31]},
        "variants.admitted.concepts.event.during": "stay",
    }
    names = [member.name for member in parse_series(nested(OMOP | sections))]
    assert names == ["main", "narrow", "wide", "admitted", "kidney", "kidney, admitted"]


@pytest.mark.parametrize(
    ("base", "changes", "gone"),
    [
        (FLAT, {"follow_up.time": "other"}, {"time_unit"}),
        (FLAT, {"derived.event": "fall > 1"}, {"outcome", "outcome_unit"}),
        (FLAT, {"treatment": "drug = 'c'"}, {"treated", "control"}),
        (FLAT | {"cohort": "drug IN ('a', 'b')"}, {"cohort": "drug IN ('a', 'c')"}, {"control"}),
        (FLAT, {"outcome": "EVENT", "restrict": "age > 1", "follow_up.horizon": 3}, set()),
        (OMOP, {"concepts.b": [9]}, {"control"}),
        (OMOP, {"concepts.c": [9], "new_users.comparator": "c"}, {"control"}),
        (OMOP, {"concepts.b": [9], "labels.control": "Given"}, set()),
    ],
)
def test_a_label_lasts_as_long_as_what_it_names(base, changes, gone):
    labels = dict.fromkeys(["treated", "control", "outcome", "outcome_unit", "time_unit"], "Given")
    terms = terms_of(varied(base | {"labels": labels}, changes).study)
    assert {key for key in labels if getattr(terms, key) != "Given"} == gone


def test_no_time_is_carried_into_another_unit():
    main = FLAT | {"labels.time_unit": "days"}
    death = {"outcome": "died", "follow_up": {"time": "years_to_death", "horizon": 5}}
    members = parse_series(nested(main | {"outcomes.death": death, "variants.short.follow_up.horizon": 30}))
    units = {member.name: terms_of(member.study).time_unit for member in members}
    assert units == {"main": "days", "short": "days", "death": "years"}
    with pytest.raises(StudyError, match="on_treatment` would stay in days"):
        varied(main | {"follow_up.on_treatment.stop": "stopped"}, death, "outcomes")


def test_a_secondary_outcome_keeps_its_time_until_it_is_dropped():
    main = FLAT | {"secondary_outcomes": ["bled", "fell"], "follow_up.times.fell": "to_fall"}
    study = varied(main, {"outcome": "died", "follow_up.time": "to_death"}, "outcomes").study
    assert [each.time for each in other_outcomes(study)[:2]] == ["time", "to_fall"]
    assert not varied(main, {"secondary_outcomes": ["bled"]}).study.follow_up.times


DESIGN = {
    "outcome": "event",
    "follow_up": {"horizon": 365},
    "new_users": {"target": "a", "comparator": "b"},
    "concepts": {"a": [1], "b": [2], "event": [3], "former_event": [4]},
}


def with_sets(**concepts):
    return parse_series(DESIGN | {"variants": {"other": {"concepts": concepts}}})[1].study


def test_a_variants_ids_are_never_added_to_the_main_sets_unasked():
    with pytest.raises(StudyError, match="Give it `include` too"):
        with_sets(event={"include_only": [5]})
    assert with_sets(event={"include_only": [5], "include": []}).concepts["event"] == ConceptSet(
        include_only=(5,)
    )


def test_a_variant_cannot_redefine_a_set_that_nothing_reads():
    with pytest.raises(StudyError, match="defines a concept set that none of its studies reads"):
        with_sets(former_event={"include": [4], "death": True})


def test_a_secondary_outcome_that_is_dropped_and_listed_again_keeps_its_time():
    def last(listed):
        study = {"treatment": "drug", "outcome": "stroke", "outcome_type": "survival", "covariates": ["z"]}
        study["follow_up"] = {"time": "days", "horizon": 90, "times": {"bleed": "days_to_bleed"}}
        study |= {"secondary_outcomes": ["bleed"], "derived": {"z": "2 * age"}}
        study["outcomes"] = {
            "fall": {"outcome": "fall", "secondary_outcomes": [], "follow_up": {"time": "days"}}
        }
        variant = {"secondary_outcomes": [listed], "covariates": ["age"], "derived": {"z": ""}}
        return parse_series(study | {"variants": {"safety": variant}})[-1].study

    assert last("bleed").follow_up.times == {"bleed": "days_to_bleed"}
    with pytest.raises(StudyError, match="times"):
        last("bleed AND major")


@pytest.mark.parametrize(
    ("change", "column"),
    [
        ({"horizon": 30}, "to_death"),
        ({"competing": ""}, "days"),
        ({"competing": "moved"}, "days"),
        ({"competing": "moved", "competing_time": "to_move"}, "to_move"),
    ],
)
def test_a_competing_events_time_goes_with_it(change, column):
    follow_up = {"time": "days", "horizon": 90, "competing": "died", "competing_time": "to_death"}
    base = {"treatment": "drug", "outcome": "bled", "outcome_type": "survival", "covariates": []}
    _, variant = parse_series(base | {"follow_up": follow_up, "variants": {"other": {"follow_up": change}}})
    assert variant.study.follow_up.competing_column == column


STROKE = {
    "treatment": "drug",
    "outcome": "stroke",
    "outcome_type": "survival",
    "covariates": ["age"],
    "secondary_outcomes": ["bleed", "embolism"],
    "negative_controls": ["cyst", "wart"],
    "follow_up": {
        "time": "to_stroke",
        "horizon": 90,
        "competing": "died",
        "competing_time": "to_death",
        "times": {"bleed": "to_bleed", "cyst": "to_cyst"},
    },
}


@pytest.mark.parametrize(
    ("outcome", "time"),
    [
        ("died", "to_death"),
        ("DIED AND cause = 'heart'", "to_death"),
        ("bleed", "to_bleed"),
        ("embolism", "to_stroke"),
        ("stroke AND severe", "to_stroke"),
        ("stroke AND (severe OR died)", "to_stroke"),
        ("died AND NOT stroke", "to_death"),
    ],
)
def test_an_event_that_becomes_the_outcome_brings_the_time_that_the_study_gives_it(outcome, time):
    _, member = parse_series(STROKE | {"outcomes": {"other": {"outcome": outcome, "secondary_outcomes": []}}})
    assert member.study.follow_up.time == time


@pytest.mark.parametrize("outcome", ["fracture", "wart", "died", "stroke OR bleed", "fall AND NOT stroke"])
def test_an_event_with_no_time_of_its_own_is_not_dated_by_the_main_one(outcome):
    follow_up = {key: value for key, value in STROKE["follow_up"].items() if key != "competing_time"}
    base, section = STROKE | {"follow_up": follow_up}, {"outcome": outcome, "negative_controls": []}
    with pytest.raises(StudyError, match=r"has no time\. Give its column as `follow_up.time`"):
        parse_series(base | {"outcomes": {"other": section}})
    assert parse_series(base | {"outcomes": {"other": section | {"follow_up": {"time": "to_stroke"}}}})


@pytest.mark.parametrize(
    ("main", "other"), [("stroke AND severe", "fall AND severe"), ("stroke OR fall", "fall")]
)
def test_an_event_that_shares_only_a_part_of_the_main_one_needs_its_own_time(main, other):
    with pytest.raises(StudyError, match="has no time"):
        parse_series(STROKE | {"outcome": main, "outcomes": {"other": {"outcome": other}}})
    assert parse_series(STROKE | {"outcome": main, "outcomes": {"old": {"outcome": f"({main}) AND old"}}})


@pytest.mark.parametrize(
    ("main", "other"),
    [
        ("stroke = 1", "Stroke AND severe"),
        ("stroke", "stroke = 1 AND severe"),
        ("grade >= 2", "grade > 3 AND old"),
        ("alive = 0", "NOT alive AND old"),
        ("status = 'Stroke'", "status = 'stroke' AND old"),
        ("status = 'stroke'", "status = 'bleed'"),
        ("status = 1", "status IN (1, 2)"),
    ],
)
def test_a_narrower_event_or_another_code_of_its_column_shares_the_main_time(main, other):
    _, member = parse_series(STROKE | {"outcome": main, "outcomes": {"other": {"outcome": other}}})
    assert member.study.follow_up.time == "to_stroke"


@pytest.mark.parametrize("denial", ["= 0", "< 1", "<> 1", "IS NULL", "= 'no'", "IN (0, 1)"])
@pytest.mark.parametrize("form", ["fall = 1 AND stroke {}", "stroke = 1 OR (fall = 1 AND stroke {})"])
def test_an_event_that_denies_the_main_one_by_its_value_needs_its_own_time(form, denial):
    times, outcome = [], form.format(denial)
    with suppress(StudyError):
        _, member = parse_series(
            STROKE | {"outcome": "stroke = 1", "outcomes": {"other": {"outcome": outcome}}}
        )
        times.append(member.study.follow_up.time)
    assert "to_stroke" not in times


def test_one_event_cannot_have_two_times():
    with pytest.raises(StudyError, match="date it differently"):
        parse_study(STROKE | {"outcome": "died"})


@pytest.mark.parametrize("kind", ["binary", "continuous"])
def test_an_outcome_that_is_not_timed_inherits_no_event_without_its_time(kind):
    _, member = parse_series(STROKE | {"outcomes": {"icu": {"outcome": "icu", "outcome_type": kind}}})
    assert [each.text for each in other_outcomes(member.study)] == ["wart"]
    assert {"secondary_outcomes without bleed, embolism", "negative_controls without cyst"} <= {
        *member.changes
    }
