"""What a site registers of its table, and when."""

import json

import numpy as np
import pytest

from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.table import cache
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits
from fedeffect.planning.planner import first_step
from fedeffect.site import catalogue
from fedeffect.study.memory import MemoryTable
from tests.site.harness import Hospital, patients, question, until


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        yield hospital


def registered(site):
    return json.loads(site.script.sent("register")[-1].body)


async def test_the_profile_has_only_allowed_columns_and_its_pairs_only_those_of_cohorts(site):
    site.replace_table(patients(6000))
    site.home.policy_file.write_text('[columns]\ncohort = ["age", "ward"]\ncovariate = ["lab"]\n')
    site.start()
    await until(lambda: site.script.registered)
    assert set(registered(site)["profile"]) == {"age", "ward", "lab"}
    assert {column for column, *_ in registered(site)["pairs"]["indicators"]} == {"age", "ward"}


async def test_a_new_table_is_registered_before_a_study_counts_it(site):
    site.start()
    await until(lambda: site.script.registered)
    site.replace_table(patients(1100))
    await site.script.ask("s", first_step(question()))
    calls = site.script.sent("register", "summary")
    assert [call.route for call in calls] == ["register", "register", "summary"]
    assert registered(site)["rows"] == 1100


def test_a_large_tables_registration_is_kept_for_the_next_start_unless_it_is_damaged(tmp_path, monkeypatch):
    monkeypatch.setattr(cache, "LEAST_ROWS", 0)
    table, workspace = (
        MemoryTable.of({"age": np.arange(900) % 90}),
        Workspace(tmp_path, store=WorkStore(tmp_path)),
    )
    first = catalogue.registration(table, ["age"], ["age"], Limits(), workspace)
    with monkeypatch.context() as patch:
        patch.setattr(table.__class__, "read", None)
        assert catalogue.registration(table, ["age"], ["age"], Limits(), workspace) == first
    (kept,) = tmp_path.glob("registration-*")
    kept.write_bytes(kept.read_bytes().replace(b"age", b"agf"))
    assert catalogue.registration(table, ["age"], ["age"], Limits(), workspace) == first
    assert catalogue.registration(table, ["age"], ["age"], Limits(min_cell=20), workspace) != first
