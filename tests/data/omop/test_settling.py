"""What an analyst is told of records in doubt, and how the study file or the hospital settles them."""

import copy

import pandas as pd
import pytest

from fedeffect.cohort.profile.provenance import with_provenance
from fedeffect.data.omop.manifest import Access, Unusable
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.draft import Draft
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.messages.cohort.provenance import read_provenance
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.site.access.policy import open_policy
from fedeffect.site.check import check_table
from fedeffect.site.copies import cohorts_folder
from fedeffect.site.omop.check import check_omop
from fedeffect.site.omop.cohorts import Cohorts
from fedeffect.study.model import StudyError
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.reasons import REASONS, in_words
from fedeffect.study.parse import parse_study
from tests.data.omop import hospitals, spoilt
from tests.data.omop import records as cdm
from tests.data.omop.spoilt import DOUBTED, STUDY
from tests.data.omop.test_accounts import causes_of, compiled, figures, request_for, sound, vetted
from tests.site.loading.homes import Site

LOCAL = 2_000_000_001


def changed(section, name, **keys):
    document = copy.deepcopy(STUDY)
    given = document[section][name]
    document[section][name] = (given if isinstance(given, dict) else {"include": given}) | keys
    return document


@pytest.fixture(scope="module")
def right(tmp_path_factory):
    return figures(compiled(tmp_path_factory.mktemp("sound"))).tolist()


@pytest.mark.parametrize(
    ("way", "section", "name", "counts", "ignores"),
    [
        (
            DOUBTED["other results"][0],
            "concepts",
            "infection",
            {"results": [spoilt.POSITIVE, spoilt.DETECTED]},
            {"ignored_results": [spoilt.DETECTED]},
        ),
        (
            DOUBTED["other units"][1],
            "lookbacks",
            "creatinine",
            {"other_units": [[0, 1]]},
            {"ignored_units": [0]},
        ),
        (
            spoilt.change(spoilt.TESTS, spoilt.of(spoilt.CREATININE), unit=spoilt.UMOL_L, value="value * 64"),
            "lookbacks",
            "creatinine",
            {"other_units": [[spoilt.UMOL_L, 1 / 64]]},
            {"ignored_units": [spoilt.UMOL_L]},
        ),
        (
            DOUBTED["other visits"][0],
            "concepts",
            "stay",
            {"include": [spoilt.INPATIENT, spoilt.THROUGH_EMERGENCY]},
            {"exclude": [spoilt.THROUGH_EMERGENCY]},
        ),
    ],
)
def test_one_line_of_the_study_settles_a_doubt_either_way(
    tmp_path, right, way, section, name, counts, ignores
):
    for keys in (counts, ignores):
        document = changed(section, name, **keys)
        table = compiled(tmp_path, (way, 0.6), document=document)
        assert not causes_of(table, document)
        assert (figures(table).tolist() == right) == (keys is counts)


@pytest.mark.parametrize(
    ("names", "cause"),
    [
        (["Reactive", "Non-reactive", "Weakly reactive"], "other results"),
        (["Positive", "Negative", "Concept"], "other results"),
        (["Positive", "Negative", "Equivocal"], None),
        (["Negative", "Positive", "Not detected"], "other results"),
        (["Smoker", "Former smoker", "Smokes daily"], "unlisted results"),
        (["High", "Normal", "HIGH"], None),
    ],
)
def test_the_names_of_results_say_which_are_in_doubt(tmp_path, names, cause):
    """The first is the listed one, and six in ten of its records get the last."""

    def renamed(tables, people):
        rows = [(at, name, "Meas Value", "S") for at, name in enumerate(names, 1)]
        tables["concept"] = pd.concat(
            [tables["concept"], pd.DataFrame(rows, columns=tables["concept"].columns)]
        )
        results = tables[spoilt.TESTS].result.map({spoilt.POSITIVE: 1, spoilt.NEGATIVE: 2})
        tables[spoilt.TESTS] = tables[spoilt.TESTS].assign(result=results)

    document = changed("concepts", "infection", results=[1])
    ways = (renamed, 1), (spoilt.change(spoilt.TESTS, "result == 1", result=3), 0.6)
    assert causes_of(compiled(tmp_path, *ways, document=document), document) == {cause} - {None}


def test_a_second_lookback_settles_its_unit_only_if_it_chooses_patients_too(tmp_path):
    document = copy.deepcopy(STUDY) | {"covariates": ["molar"]}
    document["lookbacks"]["molar"] = STUDY["lookbacks"]["creatinine"] | {"unit": spoilt.UMOL_L}
    table = compiled(tmp_path, (DOUBTED["other units"][0], 0.6), document=document)
    with pytest.raises(NotEstimable, match="'creatinine' rightly"):
        vetted(table, document)
    either = document | {"cohort": "creatinine < 1.5 OR molar < 133", "covariates": []}
    assert not causes_of(table, either)


def test_a_count_is_in_doubt_though_its_patients_have_other_records(tmp_path):
    def twice(tables, people):
        first = tables[spoilt.TESTS].query(f"result == {spoilt.NEGATIVE}").drop_duplicates("person")
        first = first.assign(day=first.person.map(tables[spoilt.DRUGS].groupby("person").day.min()) - 9)
        more = first.assign(result=spoilt.POSITIVE), first.assign(result=spoilt.DETECTED, day=first.day - 1)
        tables[spoilt.TESTS] = pd.concat([tables[spoilt.TESTS], *more])

    document = changed("lookbacks", "codes", concepts="infection")
    with pytest.raises(NotEstimable, match=r"'codes' rightly: .*\(Detected\)"):
        vetted(compiled(tmp_path, (twice, 1), document=document), document)


def test_a_refusal_names_the_unit_but_a_mere_covariate_keeps_the_site_in(tmp_path):
    table = compiled(tmp_path, (DOUBTED["other units"][0], 0.6))
    with pytest.raises(
        NotEstimable, match=r"'creatinine' rightly: .* \(micromole per liter\).*`other_units`"
    ):
        vetted(table)
    adjusted = STUDY | {"cohort": "age >= 18", "covariates": ["creatinine"]}
    assert vetted(table, adjusted).kinds["creatinine"] == "number"
    assert causes_of(table, adjusted) == {"other units"}


def test_a_barred_kind_of_visit_is_neither_counted_nor_named(tmp_path):
    compiled(tmp_path, (DOUBTED["other visits"][0], 0.6))
    table = cdm.compiled(tmp_path / "cdm-0", tmp_path, STUDY, Access(barred=(spoilt.THROUGH_EMERGENCY,)))
    assert not table.provenance.doubts


def test_a_retired_form_of_a_barred_concept_is_barred_too(tmp_path):
    cold = spoilt.COLDS[0]
    compiled(tmp_path, (spoilt.change(spoilt.CONDITIONS, f"concept == {cold}", concept=cold + spoilt.OLD), 1))
    table = cdm.compiled(tmp_path / "cdm-0", tmp_path, STUDY, Access(barred=(cold,)))
    assert {*table.history.concepts} & {cold, cold + spoilt.OLD, spoilt.COLDS[1]} == {spoilt.COLDS[1]}


@pytest.mark.parametrize("reason", ["blank ends", "codes for unknown", "undated periods", "unknown sexes"])
def test_a_hospital_may_accept_a_fault_which_is_then_only_counted(tmp_path, reason):
    with pytest.raises(NotEstimable, match=rf'accept = \["{reason}"\]'):
        vetted(compiled(tmp_path, (DOUBTED[reason][0], 0.6)))
    table = cdm.compiled(Source(path=str(tmp_path / "cdm-0"), accept=(reason,)), tmp_path, STUDY)
    assert not causes_of(table) and {each.reason for each in table.provenance.doubts} == {reason}


def test_a_loss_that_is_too_common_in_sound_tables_to_refuse_still_warns(tmp_path):
    table = compiled(tmp_path, (spoilt.change(spoilt.DRUGS, end=spoilt.NEVER, days_supply=float("nan")), 0.3))
    assert causes_of(table) == {"unended records"} and vetted(table).kinds["bleed"] == "number"


def test_a_hospital_cannot_accept_what_only_the_analyst_knows():
    with pytest.raises(ValueError, match="Unknown fault 'other units'"):
        Source(path="cdm", accept=("other units",))


def test_no_cause_has_a_digit_for_which_the_site_would_withhold_it():
    assert not any(map(str.isdigit, "".join(in_words(reason, "Stage 3", "death") for reason in REASONS)))


@pytest.mark.parametrize(
    ("section", "name", "keys", "error"),
    [
        ("concepts", "rash", {"ignored_results": [5]}, "needs `results`"),
        ("concepts", "infection", {"ignored_results": [spoilt.POSITIVE]}, "both counts and ignores"),
        ("lookbacks", "codes", {"ignored_units": [5]}, "needs a `unit`"),
        ("lookbacks", "creatinine", {"other_units": [[spoilt.MG_DL, 2]]}, "only once"),
        ("lookbacks", "creatinine", {"other_units": [[5, 0]]}, "other_units"),
    ],
)
def test_a_settlement_that_makes_no_sense_is_refused(section, name, keys, error):
    with pytest.raises(StudyError, match=error):
        parse_study(changed(section, name, **keys))


def with_local_outcome(tmp_path, called, **keys):
    document, tables = cdm.study(concepts={"bleed": {"include": [LOCAL], **keys}}), {}
    for at, name in enumerate(called):
        database = hospitals.hospital(at, 700)[0]
        database.rows["concept"].append((LOCAL, name, "Condition", "S"))
        database.rows["concept_ancestor"].append((LOCAL, cdm.GUT_BLEED))
        tables[f"site_{at}"] = cdm.compiled(database.write(tmp_path / f"cdm-{at}"), tmp_path, document)
    return run_study(parse_study(document), tables).estimate.sites


def test_a_site_sits_out_if_its_local_id_has_another_name_than_at_most(tmp_path):
    first, second, odd = with_local_outcome(tmp_path, ["Major bleed", "major  BLEED", "Dermatitis"])
    assert (first.status, second.status, odd.status) == ("included", "included", "not_estimable")
    assert "(Dermatitis)" in odd.reason and "`names`" in odd.reason


def test_the_study_may_say_what_a_local_id_is_called(tmp_path):
    names = ["Major bleed", "Major bleeding"]
    assert {site.status for site in with_local_outcome(tmp_path, names, names=names)} == {"included"}
    with pytest.raises(Unusable, match="not among the set's `names`"):
        with_local_outcome(tmp_path, ["Dermatitis"], names=names)


@pytest.mark.parametrize("cohort", ["creatinine > 1.0", "creatinine > 1.0 OR creatinine IS NULL"])
def test_values_on_another_scale_than_their_unit_says_leave_the_site_out(tmp_path, cohort):
    document = STUDY | {"cohort": cohort, "secondary_outcomes": []}
    molar = spoilt.change(spoilt.TESTS, spoilt.of(spoilt.CREATININE), value="value * 88.4")
    tables = {
        "molar": compiled(tmp_path, (molar, 1), document=document),
        "sound": compiled(tmp_path, seed=1, document=document),
    }
    odd, usual = run_study(parse_study(document), tables).estimate.sites
    assert (odd.status, usual.status) == ("not_estimable", "included")
    assert "'creatinine'" in odd.reason and 'accept = ["other scales"]' in odd.reason
    accepting = Source(path=str(tmp_path / "cdm-0"), accept=("other scales",))
    tables["molar"] = cdm.compiled(accepting, tmp_path, document)
    assert {site.status for site in run_study(parse_study(document), tables).estimate.sites} == {"included"}


def test_site_check_counts_what_was_mapped_and_what_cannot_be(tmp_path):
    ways = [
        (spoilt.SETTLED["retired drugs"], 1),
        (DOUBTED["unplaced concepts"][0], 1),
        (spoilt.change(spoilt.TESTS, "day > 19358", concept=0), 1),
        (DOUBTED["blank ends"][0], 1),
        (DOUBTED["undated periods"][0], 1),
        (DOUBTED["unknown sexes"][0], 1),
        (DOUBTED["late births"][0], 1),
    ]
    compiled(tmp_path, *ways)
    found = check_omop(Source(path=str(tmp_path / "cdm-0")), open_policy(), tmp_path)
    said = "\n".join(f"{each.severity} {each.column}: {each.message}" for each in found)
    tables = sound(0)
    rashes = len(tables[spoilt.CONDITIONS].query(spoilt.of(spoilt.RASH)))
    for expected in (
        f"maps from a retired or a source concept: {len(tables[spoilt.DRUGS]):,}.",
        f"condition_occurrence: Records whose concept is not standard, and maps to none: {rashes:,}.",
        "In 2023, 99.",
        f"Visits with no usable end date, which last for one day: {len(tables[spoilt.VISITS]):,}.",
        "warning observation_period: Periods that start on a date which may stand for unknown: 3,000.",
        "warning person: People who are neither female nor male, whose sex is read as blank: 3,000.",
        "condition_occurrence: Records from before the year of birth",
    ):
        assert expected in said


def test_site_check_gives_the_exact_counts_of_a_study_that_the_site_sat_out(tmp_path):
    compiled(tmp_path, (DOUBTED["other results"][0], 1))
    site = Site(tmp_path / "site", Source(path=str(tmp_path / "cdm-0")))
    site.refresh()
    Cohorts(cohorts_folder(site.home), site.home.source, site.loader.store).compiled(
        design_of(parse_study(STUDY)), site.policy
    )
    detected = len(sound(0)[spoilt.TESTS].query(f"result == {spoilt.POSITIVE}"))
    [found] = (each for each in check_table(site.home.path) if each.column == "infection")
    assert found.severity == "warning"
    assert f"other results, in the cohort of target and comparator: {detected:,}." in found.message
    assert "The commonest is Detected." in found.message


def test_a_result_lists_each_sets_records_and_warns_of_those_that_no_one_can_place(tmp_path):
    ways = (DOUBTED["unplaced concepts"][0], 0.5), (DOUBTED["other units"][0], 0.5)
    document = STUDY | {"cohort": "age >= 18", "covariates": ["creatinine"]}
    table = compiled(tmp_path, *ways)
    estimate = run_study(parse_study(document), {"county": table}).estimate
    sets = {each.name: each for each in estimate.concept_sets}
    assert sets["test"].people == pytest.approx(3000, rel=0.1)
    assert sets["test"].doubts == {"other units": pytest.approx(1500, rel=0.1)}
    assert sets["rash"].doubts == {"unplaced concepts": pytest.approx(sets["rash"].people, rel=0.25)}
    assert "diabetes" not in sets  # which this study does not read
    assert any("rash (at county)" in each and "maps to none" in each for each in estimate.warnings)


def test_the_counts_that_leave_have_noise_and_none_is_small(tmp_path):
    table = compiled(tmp_path, (DOUBTED["other units"][0], 0.003), (DOUBTED["blank values"][0], 0.04))
    exact = {each.reason: each.patients for each in table.provenance.doubts}
    assert 0 < exact["other units"] < 11 and exact["blank values"] > 100
    request, question = request_for(STUDY), parse_study(STUDY).question()

    def told(secret):
        draft = with_provenance(Draft(Message()), request, table, Limits(secret=secret), [])
        return read_provenance(question, draft.summary).doubts

    draws = [told(bytes([each]) * 32) for each in range(40)]
    assert {key for each in draws for key in each} == {("test", "blank values")}
    assert len({each["test", "blank values"] for each in draws}) > 3
    assert told(bytes(32)) == draws[0]
