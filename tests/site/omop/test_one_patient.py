"""Whether a study is held, or fails, never depends on one patient."""

import json
import random
import time

import msgspec
import pytest
from msgspec.structs import replace

from fedeffect.data.omop.manifest import Unusable
from fedeffect.data.sources.source import Source
from fedeffect.planning.planner import first_step
from fedeffect.site.access.policy import Approval, open_policy
from fedeffect.site.copies import cohorts_folder
from fedeffect.site.omop.cohorts import versions_in
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.wire import site_api
from tests.data.omop import hospitals
from tests.data.omop import records as cdm
from tests.data.omop import test_atlas as atlas
from tests.site.harness import Hospital, until

HER, YEAR_1, YEAR_9999 = 9999, -730_119, 2_921_939
ABSURD = [
    *((cdm.ASPIRIN, -day, None, 999_999_999) for day in range(1, 200)),
    (cdm.ASPIRIN, YEAR_9999, None, 2**31 - 1),
    (cdm.ASPIRIN, YEAR_1, YEAR_9999),
    *((concept, day) for concept in (cdm.BLEED, cdm.ULCER) for day in (YEAR_1, -5, 5, YEAR_9999)),
    (cdm.ADMISSION, -5, YEAR_9999),
    *((cdm.CREATININE, -5, value, cdm.MG_DL) for value in (1e308, -1e308, 1e-308, 0)),
]


def with_her(records):
    database = hospitals.hospital(0, 60)[0]
    return database.patient(HER, (cdm.TARGET, 0), *records, periods=[(YEAR_1, YEAR_9999)])


def drawn_study(seed):
    """Its sets push days and values as far as the limits allow."""
    draw = random.Random(seed)
    far = draw.choice([-1_000_000, 1_000_000])
    events = [
        atlas.event("DrugExposure", atlas.ASPIRIN, OccurrenceEndDate={"Op": "gt", "Value": "1990-01-01"}),
        atlas.event("VisitOccurrence", atlas.STAY, VisitLength={"Op": "gt", "Value": 1}),
        atlas.event("Measurement", atlas.TEST, ValueAsNumber={"Op": "!eq", "Value": 1e29}),
        atlas.event(Age={"Op": "gt", "Value": -9000}),
        {"ObservationPeriod": {"AgeAtEnd": {"Op": "gt", "Value": 0}}},
    ]
    endings = [
        {"DateOffset": {"DateField": "EndDate", "Offset": far}},
        {"CustomEra": {"DrugCodesetId": atlas.ASPIRIN, "GapDays": 0, "Offset": far}},
    ]
    rule = atlas.group(atlas.related(draw.choice(events), None, 0, draw.choice([1, 2])))
    definition = atlas.definition(*draw.sample(events, 2), rules=[rule], EndStrategy=draw.choice(endings))
    sets = {"defined": {"atlas": json.dumps(definition)}, "pile_0": [cdm.ASPIRIN]}
    sets |= {f"pile_{at + 1}": {"of": f"pile_{at}", "stockpile": True} for at in range(11)}
    sets["lasting"] = {"of": "defined", "stockpile": True, "min_days": draw.randint(1, 9999)}
    units = {"unit": 0, "other_units": [[cdm.MG_DL, draw.choice([1e-9, 1e9])]]}
    sets["high"] = {"include": [cdm.CREATININE], "value": "> 1", **units}
    return cdm.study(concepts=sets, secondary_outcomes=["defined", "pile_11", "lasting", "high"], seed=seed)


@pytest.mark.parametrize("seed", range(6))
def test_no_records_of_hers_make_a_study_fail(tmp_path, seed):
    cohort = cdm.compiled(with_her(ABSURD), tmp_path, drawn_study(seed))
    assert cohort.rows and not cohort.manifest.problems


@pytest.mark.parametrize("drug", [cdm.TARGET, cdm.ASPIRIN])
def test_an_unreadable_end_stops_a_study_whichever_drug_she_took(tmp_path, drug):
    folder = cdm.Database().patient(1, (cdm.TARGET, 0, 30)).patient(HER).write(tmp_path / "cdm", as_csv=True)
    (parts := folder / "drug_exposure").mkdir()
    header = (folder / "drug_exposure.csv").rename(parts / "1.csv").read_text().splitlines()[0]
    (parts / "2.csv").write_text(f"{header}\n{HER},{drug},2000-01-01,0000-00-00,90\n")
    with pytest.raises(Unusable, match="drug_exposure_end_date"):
        cdm.compiled(folder, tmp_path, cdm.study(new_users={"on_treatment": {}}))


async def test_a_site_that_has_approved_nothing_replies_alike_whatever_she_has(tmp_path):
    studies = {f"study_{seed}": parse_study(drawn_study(seed)).question() for seed in range(6)}

    async def replies(name, records):
        (folder := tmp_path / name).mkdir()
        async with Hospital(folder) as site:
            source = Source(path=str(with_her(records).write(folder / "cdm")))
            site.home.configure(source, replace(open_policy(), approval=Approval(hold=True)))
            site.start()
            for at, (study, asked) in enumerate(studies.items()):
                site.script.post(study, first_step(asked), pin="0" * 32 if at % 2 else None)

            def answered():
                polls = site.script.sent("poll")
                held = polls[-1].body.count(b'"review"') if polls else 0
                return held + len(site.script.sent("summary", "refuse")) >= len(studies)

            await until(answered)
            assert not versions_in(cohorts_folder(site.home))
            poll = msgspec.json.decode(site.script.sent("poll")[-1].body, type=site_api.Poll)
            held = sorted((each.study, each.held_for) for each in poll.activity)
            return held, [call.body for call in site.script.sent("summary", "refuse")]

    expected = [(study, "review") for study in studies], []
    assert await replies("without", []) == await replies("with", ABSURD) == expected


RECORDS = {"kind": "records", "table": "condition"}
WHOLE = [RECORDS, {"kind": "observed"}, {"kind": "ends", "after": "observation"}, {"kind": "exit"}]


def translated(criteria):
    return cdm.study(concepts={"x": {"translated": json.dumps({"codesets": {}, "criteria": criteria})}})


@pytest.mark.parametrize(
    "criteria",
    [
        [*WHOLE, {"kind": "stockpile"}],
        [*WHOLE, {"kind": "exit"}],
        [*WHOLE, {"kind": "compare", "field": "age_at_end", "operator": ">", "limits": [0]}],
        [{"kind": "anyof", "parts": [WHOLE, WHOLE]}, *WHOLE[1:]],
        [RECORDS, {"kind": "related", "criteria": WHOLE}, *WHOLE[1:]],
        [*WHOLE[:-1], {"kind": "exit", "events": WHOLE}],
        [RECORDS, {"kind": "group", "least": 1, "filters": [{"kind": "primary"}]}, *WHOLE[1:]],
    ],
)
def test_a_translation_has_only_the_steps_that_the_importer_makes(criteria):
    parse_study(translated(WHOLE))
    with pytest.raises(StudyError, match="no definition has these steps"):
        parse_study(translated(criteria))


def test_a_long_number_is_refused_at_once():
    number, began = "1" * 3000, time.process_time()
    low = {"include": [cdm.CREATININE], "value": f"between {number} and {number} mg", "unit": 0}
    with pytest.raises(StudyError, match="is not a comparison"):
        parse_study(cdm.study(concepts={"low": low}))
    assert time.process_time() - began < 5


def test_her_records_do_not_decide_whether_everyones_dates_are_in_doubt(tmp_path):
    """Just under a quarter of the outcome's dates are the first of a month, and hers would tip that."""

    def doubted(name, hers):
        database, draw = cdm.Database(), random.Random(0)
        rough = [day for day in range(1, 1000) if cdm.date(day).day == 1]
        for person in range(1, 122):
            day, drug = rough[person % len(rough)], (cdm.TARGET, cdm.COMPARATOR)[person % 2]
            usual = [(each, draw.randrange(-999, 2000)) for each in (cdm.NAIL, cdm.ASPIRIN) * 9]
            bleed = cdm.BLEED, day + 7 * (person > 30)
            database.patient(person, (drug, day + 5), bleed, *usual, periods=[(-999, 2000)])
        database.patient(HER, (cdm.TARGET, 3), *((cdm.BLEED, day) for day in rough[:hers]))
        doubts = cdm.compiled(database.write(tmp_path / name), tmp_path).provenance.doubts
        return max((each.patients for each in doubts if each.reason == "rough dates"), default=0)

    assert doubted("with", 20) <= doubted("without", 0) + 1
