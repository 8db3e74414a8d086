import dataclasses
import math
import re

import msgspec
import numpy as np
import pytest

from fedeffect.cohort.vetting.inquiry import UnlikeOthers
from fedeffect.cohort.workspace import Workspace
from fedeffect.dictionary.lines import line, site_line
from fedeffect.dictionary.usual_codes import without_public_parts
from fedeffect.disclosure.draft import PartSize
from fedeffect.disclosure.protect import protect
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.conventions import Codes
from fedeffect.messages.cohort.description import Description, Kind
from fedeffect.messages.protocol import Limits
from fedeffect.planning.planner import first_step
from fedeffect.site import answers
from fedeffect.site.access.policy import ColumnRules, Policy, open_policy
from fedeffect.site.catalogue import offer
from fedeffect.site.database import Database
from fedeffect.site.release.gate import Gate, ProposedRefusal, ProposedSummary
from fedeffect.site.release.outbox import Outbox
from fedeffect.site.release.release_log import ReleaseLog, read_log
from fedeffect.study.check import Offer
from fedeffect.study.memory import MemoryTable
from fedeffect.wire import api, site_api
from tests.site.harness import SITE, patients, question

TASK = site_api.Task(study="s", round=0, step="profile", request="", owner="ann")


@pytest.fixture
def database(tmp_path):
    return Database(tmp_path / "site.sqlite")


@pytest.fixture
def gate(tmp_path, database):
    return Gate(SITE, ReleaseLog(tmp_path / "log"), database)


@pytest.fixture
def answer(tmp_path):
    request = first_step(question()).request
    draft = answers.answer(request, SITE, MemoryTable.of(patients()), Limits(), Workspace(tmp_path))
    return lambda **changes: ProposedSummary(
        TASK, "pin", request, Limits(), "key", dataclasses.replace(draft, **changes)
    )


def test_a_sound_summary_is_logged_and_remembered(gate, answer, database, tmp_path):
    envelope = gate.release(
        answer(cells={"arms": [0, 11]}, parts=(PartSize("gradient", 10, 30),)), open_policy()
    )
    sent = protect(answer().request, SITE, answer().draft.summary, Limits()).summary
    assert envelope.body == sent.encode() != answer().draft.summary.encode()
    assert [(e.kind, e.study, e.analyst, e.bytes) for e in read_log(tmp_path / "log")] == [
        ("summary", "s", "ann", len(envelope.body))
    ]
    assert Outbox(database).answer("key") == envelope.body


@pytest.mark.parametrize(
    "changes",
    [
        {"cells": {"arms": [500, 10]}},
        {"cells": {"levels": np.array([[0, 1], [50, 50]])}},
        {"cells": {"rest": -1}},
        {"cells": {"rest": np.nan}},
        {"parts": (PartSize("gradient", 11, 32),)},
        {"summary": Message({"row": "a patient"})},
        {"summary": Message({}, {"rows": np.full(2, 300), "attrition": np.zeros(4), "patient": np.ones(9)})},
    ],
)
def test_a_summary_that_breaks_a_limit_becomes_a_refusal(gate, answer, database, tmp_path, changes):
    envelope = gate.release(answer(**changes), open_policy())
    assert msgspec.json.decode(envelope.body, type=site_api.Refusal).status == "declined"
    assert [entry.kind for entry in read_log(tmp_path / "log")] == ["refusal"]
    assert Outbox(database).answer("key") is None


def test_a_column_is_checked_in_its_role(gate, answer):
    columns = ColumnRules(covariate=("*",), treatment=("drug",), cohort=("died",))
    assert "'died' in the role 'outcome'" in gate.release(answer(), Policy(columns=columns)).note


@pytest.mark.parametrize(
    ("reason", "released"),
    [("Fewer than 11 patients.", True), ("No column 'x37'.", True), ("Only 4 patients.", False)],
)
def test_a_reason_holds_only_numbers_that_the_analyst_knows(gate, reason, released):
    refusal = ProposedRefusal(TASK, None, "not_estimable", reason, question(covariates=("x37",)))
    assert (gate.release(refusal, open_policy()).note == reason) == released


def test_a_refusal_under_like_gives_its_cause_and_no_code(gate):
    usual = Codes("dx", {"i50.9": 0.3}, ("i50.9", "j18.7"), 1.0, text=True, also=("i50*",))
    own = Description(Kind.TEXT, 1000, levels={"icd:i50.9": 300, "icd:j18.7": 700})
    reason = str(UnlikeOthers("dx", usual.doubt(own), "north"))
    refusal = ProposedRefusal(TASK, None, "not_estimable", reason, question(outcome="dx LIKE 'I50%'"))
    said = gate.release(refusal, open_policy()).note
    assert "'dx' seems to be coded differently" in said and "i50" not in said


@pytest.mark.parametrize(
    ("line", "released"),
    [
        (site_line("x", "ward 7"), True),
        (site_line("x", "ward 8"), False),
        (line("x", "missing", [-1, 99.9, 999]), True),
        (line("x", "missing", [999, 612]), False),
        ("Only 999 patients.", False),
    ],
)
def test_a_line_may_hold_the_sites_own_name_and_the_usual_codes(line, released):
    assert (not re.search(r"\d", without_public_parts(line, "ward 7"))) == released


@pytest.mark.parametrize(("rows", "told"), [(0, 0), (11, 11), (12, 22), (21, 22), (1000, 1001)])
def test_a_refusal_never_understates_the_patients_who_are_left_out(gate, rows, told):
    refusal = ProposedRefusal(TASK, None, "not_estimable", "The site has only one arm.", question(), rows)
    assert (
        msgspec.json.decode(gate.release(refusal, open_policy()).body, type=site_api.Refusal).cohort_rows
        == told
    )


def test_only_values_that_enough_patients_share_are_registered():
    ward = ["north"] * 16 + ["south"] * 10 + ["east"] * 30
    table = MemoryTable.of({"patient_id": [*range(26), *[99] * 30], "ward": ward, "same": ["x"] * 56})
    assert offer(table, "ward", Limits(mu=math.inf)) == Offer("text", ("north",), complete=False)
    assert all({*offer(table, "ward", Limits(secret=str(n))).levels} <= {"north"} for n in range(20))
    assert offer(table, "ward", Limits(min_cell=1)) == Offer(
        "text", ("east", "north", "south"), complete=True
    )
    assert offer(table, "same", Limits()) == Offer("text")


def test_seconds_leave_only_rounded_and_do_not_change_an_answers_length(gate, answer):
    sent = [
        gate.release(dataclasses.replace(answer(), computed_s=seconds), open_policy()).query["computed_s"]
        for seconds in (0.1234, 1.2345, 123.45)
    ]
    assert [msgspec.convert(each, api.Seconds, strict=False) for each in sent] == [0, 1, 120]
    assert len(set(map(len, sent))) == 1
    poll = site_api.Poll(
        activity=(site_api.Activity(study="s", round=0, state="computing", computed_s=0.6789),)
    )
    body = gate.release(poll, open_policy()).body
    assert msgspec.json.decode(body, type=site_api.Poll).activity[0].computed_s == 0.5
