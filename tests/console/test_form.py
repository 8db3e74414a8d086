"""The form and the study file are one definition."""

import tomllib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedeffect.console.form import concepts, layout
from fedeffect.console.form.faults import field_at_fault
from fedeffect.console.form.fields import without_entry
from fedeffect.console.form.page import Draft, form_page
from fedeffect.console.form.values import OTHER_KEYS, design_in, to_document, to_texts
from fedeffect.coordinator.services.concepts import search
from fedeffect.messages.cohort.concept_counts import ConceptCount, ConceptCounts
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.series import parse_series
from fedeffect.study.writing import as_written
from fedeffect.synth.omop import QUESTIONS
from fedeffect.wire.network_api import OfferedColumn
from tests.console.browser import browser, opened
from tests.end_to_end.hospitals import STUDY
from tests.test_manual import ROOT, examples

OMOP = QUESTIONS["study"].document()
MARKUP = "</textarea><b>\"é' &amp;"
SURVIVAL = STUDY | {
    "outcome_type": "survival",
    "follow_up": {"time": "days", "horizon": 0.1 + 0.2},
    "labels": {"time_unit": "days"},
}


def manual():
    for page in ("studies", "omop", "series", "proxies", "tutorial-flat"):
        for document in map(tomllib.loads, examples(ROOT / f"docs/{page}.md")):
            if document.keys() & {"covariates", "concepts"}:
                yield document


DRUGS = OMOP | {"new_users": {"arms": ["bravozide", "alfazide"], "on_treatment": {}}}
SCREENS = [
    DRUGS,
    STUDY | {"arms": [MARKUP, "a, b", "007", "7", "'quoted'", "1.0", "true", "1" * 20]},
    STUDY | {"arms": [2, -1, 0]},
    {key: each for key, each in STUDY.items() if key != "treatment"}
    | {"arms": {MARKUP: "a = 1", "1": "a = 2"}},
]
EPISODES = {
    "low": {"include": [1], "value": "< 15", "unit": 2},
    "heart_failure": {
        "of": "low",
        "with": {"concepts": "low", "days": [-365, -90], "count": 2},
        "without": {"concepts": "low", "days": [-9, -1]},
    },
}
REFINED = OMOP | {"concepts": OMOP["concepts"] | EPISODES, "cluster": "care_site"}
STUDIES = [
    *SCREENS,
    REFINED,
    *manual(),
    *(tomllib.loads(path.read_text()) for path in sorted(ROOT.glob("examples/*/*.toml"))),
    *(question.document() for question in QUESTIONS.values()),
    STUDY | {"title": MARKUP, "subgroups": {MARKUP: "age > 1", "a.b\nc": "age > 2"}, "seed": 2**62 + 1},
    STUDY | {"cohort": "\nage > 1\nAND payer = 'a, b'\n", "title": "two\r\nlines", "coverage": {}},
    STUDY | {"covariates": [], "modifiers": [], "subgroups": {}, "negative_controls": ["a = 1\nOR b = 1"]},
    STUDY | {"covariates": [" Payer", "age"], "estimand": "ate", "trim": [0, 0.95], "sites": {"only": ["a"]}},
    SURVIVAL | {"follow_up": {"time": "days", "horizon": 1e60, "on_treatment": {"stop": "s", "lag": 0}}},
    SURVIVAL | {"variants": {"short": {"follow_up": {"horizon": 0.1}, "seed": 1}, "all": {"cohort": ""}}},
    OMOP | {"cohort": "NOT kidney_failure OR age > 50", "modifiers": ["liver_failure"]},
    OMOP | {"concepts": OMOP["concepts"] | {"alfazide": {"include": [1, 2]}, "spare": [3]}},
    OMOP | {"new_users": OMOP["new_users"] | {"on_treatment": {}, "covariate_days": [[-9, -1], [-3, 0]]}},
    OMOP | {"new_users": OMOP["new_users"] | {"on_treatment": {"censor_at_switch": False}}},
]
MISTAKES = [
    STUDY | {"estimand": "atc", "trim": [0.1], "covariates": "age", "comparator": "x", "subgroups": {"a": 1}},
    STUDY | {"follow_up": {"horizon": 3}, "coverage": 1, "title": 7},
    OMOP | {"concepts": {"a": "a.json", "b": [], "c": {}}, "follow_up": {"horizon": "365"}},
]


def test_a_browser_gives_back_every_study_as_it_was_written(tmp_path):
    columns = [OfferedColumn(name=name, kinds=("number",), sites=1, missing_at=()) for name in ("age", "z")]
    with browser() as page:
        for document in (*STUDIES, *MISTAKES):
            for design in (design_in(document), layout.AS_TEXT):
                opened(
                    page, form_page("id", Draft(design, to_texts(document, design), columns, ["a"])), tmp_path
                )
                posted = {}
                for name, value in page.evaluate("[...new FormData(document.forms[0])]"):
                    if value:
                        posted[name] = f"{posted[name]}\n{value}" if name in posted else value
                assert to_document(posted, design) == (document, {})


@pytest.mark.parametrize(
    "document", [STUDY, SURVIVAL, *SCREENS, REFINED, *(each.document() for each in QUESTIONS.values())]
)
def test_an_ordinary_study_has_a_field_for_every_key(document):
    texts = to_texts(document, design_in(document))
    assert not any(text for control, text in texts.items() if control.endswith(OTHER_KEYS))


@pytest.mark.parametrize("document", STUDIES)
def test_a_submitted_study_can_be_written_out_again(document):
    for member in parse_series(document):
        written = as_written(member.study)
        again = parse_study(to_document(to_texts(written, design_in(written)), design_in(written))[0])
        assert again.question() == member.study.question()
        assert replace(again, covariates=member.study.covariates) == member.study


def test_what_a_design_implied_does_not_stay_when_the_outcome_changes():
    changes = {"outcome": "kidney_failure", "secondary_outcomes": [], "negative_controls": []}
    document = OMOP | {"cohort": "NOT liver_failure"}
    assert parse_study(as_written(parse_study(document)) | changes) == parse_study(document | changes)


def test_every_field_that_cannot_be_read_is_reported_at_once():
    wrong = {
        "outcome": "",
        "cohort": "age >",
        "trim": "0.05-0.95",
        "follow_up.horizon": "1,000",
        "new_users.study_period": "2020-01-01 to 31/12/2020",
        "concepts.0.include": "12a",
        "subgroups.1.name": "under_65",
        "title": "twice",
    }
    texts = to_texts(OMOP, "new_users") | wrong | {OTHER_KEYS: "title = 'again'"}
    assert to_document(texts, "new_users")[1].keys() == wrong.keys()


@pytest.mark.parametrize(
    ("document", "control"),
    [
        (STUDY | {"modifiers": ["bmi"], "cohort": "bmi > 1"}, "modifiers"),
        (STUDY | {"covariates": ["age", "readmitted"]}, "covariates"),
        (STUDY | {"trim": [0.9, 0.1]}, "trim"),
        (STUDY | {"coverage": {"min_site_share": 80}}, "coverage.min_site_share"),
        (STUDY | {"seed": -1}, OTHER_KEYS),
        (STUDY | {"measure": "hr"}, OTHER_KEYS),
        (STUDY | {"variants": {"cut": {"trim": [0.9, 0.1]}}}, "variants.0.name"),
        (OMOP | {"cohort": "NOT ulcer"}, "cohort"),
        (OMOP | {"cohort": "sex = 'woman'"}, "cohort"),
        (OMOP | {"subgroups": {"a": "agee > 1"}}, "subgroups.0.value"),
        (OMOP | {"follow_up": {"horizon": 0.5}}, "follow_up.horizon"),
        (OMOP | {"outcome": "alfazide"}, "outcome"),
        (OMOP | {"new_users": OMOP["new_users"] | {"washout_days": -1}}, "new_users.washout_days"),
        (OMOP | {"new_users": OMOP["new_users"] | {"covariate_days": [[0, 9]]}}, "new_users.covariate_days"),
    ],
)
def test_a_studys_error_is_put_beside_its_field(document, control):
    with pytest.raises(StudyError) as error:
        parse_series(document)
    design = design_in(document)
    assert field_at_fault(str(error.value), to_texts(document, design), design) == control


def test_chosen_concepts_make_sets_and_a_replaced_one_goes():
    texts = {"follow_up.horizon": "30", "cohort": "age < 9 OR age > 70"}
    once_used = set()
    for choice in [
        ("new_users.target", "set", 1, "5-Fluorouracil"),
        ("new_users.comparator", "set", 2, "Wrong drug"),
        ("new_users.comparator", "set", 3, "Capecitabine"),
        ("outcome", "set", concepts.DEATH.id, "Wrong outcome"),
        ("outcome", "set", 4, "Ménière's disease"),
        ("outcome", "widen", 5, "Vertigo"),
        ("secondary_outcomes", "add", concepts.offered("outcome", "Mortality", lambda _: [])[0].id, "Death"),
        ("cohort", "exclude", 6, "Age"),
        ("modifiers", "add", 6, "Age"),
    ]:
        texts = concepts.with_concept(texts, *choice)
        once_used |= concepts.in_use(texts)
    document, faults = to_document(concepts.without_retired(once_used, texts), "new_users")
    assert not faults and parse_study(document)
    assert document["cohort"] == "(age < 9 OR age > 70) AND NOT age_2"
    assert document["concepts"] == {
        "concept_5_fluorouracil": [1],
        "capecitabine": [3],
        "meniere_s_disease_or_vertigo": [4, 5],
        "death": {"death": True},
        "age_2": [6],
    }


@pytest.mark.parametrize("fields", [("entry.event", "outcome"), ("outcome", "entry.event")])
def test_one_concept_can_be_both_the_entry_event_and_the_outcome(fields):
    texts = {"follow_up.horizon": "30", "entry.landmark_days": "2"}
    texts = concepts.with_concept(texts, "entry.treatment", "set", 1, "Heparin")
    for field in (*fields, *fields):
        texts = concepts.with_concept(texts, field, "set", 2, "Stroke")
    study = parse_study(to_document(texts, "entry")[0])
    assert study.concepts[study.outcome] == study.concepts[study.entry.event] == (2,)
    assert len(study.concepts) == 3


def test_a_class_of_many_drugs_has_a_name_that_is_allowed_and_claims_no_less():
    texts = to_texts(OMOP, "new_users")
    for id in range(1, 30):
        texts = concepts.with_concept(texts, "new_users.target", "widen", id, f"Hydrochlorothiazide {id}")
    study = parse_study(to_document(texts, "new_users")[0])
    assert "_or_others" in study.new_users.target and len(study.concepts[study.new_users.target]) == 30


def test_a_variants_other_keys_stay_with_it_and_in_its_place():
    variants = {"old": {"restrict": "age > 70"}, "cut": {"trim": [0.1, 0.9], "seed": 1}, "last": {"seed": 2}}
    texts = to_texts(STUDY | {"variants": variants}, "flat")
    edited = without_entry("variants.2.", texts) | {"variants.1.name": "trimmed"}
    found = to_document(edited, "flat")[0]["variants"]
    assert [*found.items()] == [("old", variants["old"]), ("trimmed", variants["cut"])]


def test_a_search_for_a_drug_lists_only_drugs_however_many_procedures_are_commoner():
    listed = [ConceptCount(id, f"Alfa scan {id}", "Procedure", 900) for id in range(100, 200)]
    listed += [
        ConceptCount(7, "Alfa drug level", "Measurement", 800),
        ConceptCount(8, "Alfazide", "Drug", 50),
    ]
    counts = ConceptCounts(concepts=tuple(listed), sampled=None, raised_by=0, unlisted=None)
    members = {"county": SimpleNamespace(rows=1000, concept_counts=lambda: counts)}

    def ids(key, words):
        return [each.id for each in concepts.offered(key, words, lambda text: search(members, text).concepts)]

    assert ids("new_users.target", "Alfa") == ids("new_users.comparator", "alfa") == [8]
    assert ids("new_users.target", "150") == [150]
    assert 100 in ids("outcome", "alfa")
