"""What a site registers of its table, and when."""

import json

import pytest

from fedeffect.estimation import first_step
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
