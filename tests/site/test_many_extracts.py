"""What the mean of many extracts' registrations tells of a count."""

from types import SimpleNamespace

import numpy as np
import pytest

from fedeffect.cohort.profile.pair_counts import count_pairs
from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.workspace import Workspace
from fedeffect.site.access.policy import Release
from fedeffect.site.omop.offer import concept_counts
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import known

ROWS, FLAGGED = 400, 100


def limits_of(site, extract):
    return Release(site_secret=True).limits(str(extract), b"site %d" % site)


def table_of(flagged, rows=ROWS):
    return MemoryTable.of({"patient_id": np.arange(rows), "flag": (np.arange(rows) < flagged) * 1.0})


def tallied(table, limits, workspace):
    tally = standing_profile(table, ["flag"], limits, workspace)["flag"].tally
    return table.rows - tally.running[1] * tally.step


def described(table, limits, workspace):
    return standing_profile(table, ["flag"], limits, workspace)["flag"].description.levels["1"]


def paired(table, limits, workspace):
    pairs = count_pairs(table, standing_profile(table, ["flag"], limits, workspace), limits, workspace)
    (flagged,) = (each for each in pairs.indicators if (each.test, each.value) == (">=", 1))
    return flagged.steps * pairs.step


def listed(table, limits, workspace):
    """The concept has another place in each extract."""
    concepts = [
        SimpleNamespace(id=id, name="", domain="", patients=FLAGGED, is_ingredient=False)
        for id in range(table.rows - ROWS, -1, -1)
    ]
    sample = SimpleNamespace(sampled=table.rows, people=table.rows)
    counts = concept_counts(SimpleNamespace(concepts=concepts, sample=sample, is_whole=True), limits)
    return next(each.patients for each in counts.concepts if each.id == 0)


@pytest.mark.parametrize(("count", "least"), [(tallied, 2), (paired, 2), (listed, 2), (described, 1.2)])
def test_many_extracts_do_not_average_a_registrations_noise_away(tmp_path, count, least):
    tables, workspace = [table_of(FLAGGED, ROWS + extract) for extract in range(100)], Workspace(tmp_path)
    means = [
        np.mean([count(each, limits_of(site, each.rows), workspace) for each in tables]) for site in range(24)
    ]
    assert np.std(means) > least


@known("K12: the lasting noise cancels between the extracts before a change and those after it")
def test_many_extracts_on_each_side_of_one_patients_change_do_not_show_it(tmp_path):
    def mean_count(flagged):
        table = table_of(flagged)
        counts = [
            tallied(table, limits_of(0, (flagged, extract)), Workspace(tmp_path)) for extract in range(1500)
        ]
        return np.mean(counts), np.var(counts) / len(counts)

    (before, first), (after, second) = mean_count(FLAGGED), mean_count(FLAGGED + 1)
    assert abs(after - before) < 2 * np.sqrt(first + second)
