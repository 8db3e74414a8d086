"""However records are lost or misplaced, a site gets the right counts or names the cause.

The outside cases of this kind are `stays_with_no_end`, `exposures_with_no_length`, `deaths_dated_by_month`,
`outcomes_coded_after_death`, `omop_day_zero_in_the_west`, `retired_descendant_loses_records`,
`unmapped_since_a_date`, `positive_in_another_word`, `manual_stay_misses_emergencies`,
`local_id_means_another_thing`, `lookback_unit_skips_exclusion`, `count_takes_repeated_records`,
`periods_begin_in_1900`, `born_in_the_year_of_treatment` and `dates_shifted_past_2099`.
"""

import random
import re
from functools import cache
from pathlib import Path

import numpy as np
import pytest

from fedeffect.cohort.flat.selection import truth
from fedeffect.cohort.vetting.unrecorded_outcomes import weighty_doubts
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.planning.planner import first_step
from fedeffect.site import answers
from fedeffect.study.parse import parse_study
from tests.data.omop import records as cdm
from tests.data.omop import spoilt

OUTCOMES = (spoilt.STUDY["outcome"], *spoilt.STUDY["secondary_outcomes"])
WAYS = [(causes, at) for causes, ways in spoilt.DOUBTED.items() for at in range(len(ways))]
QUIET = [way for way in spoilt.SETTLED if "new feed" not in way]
sound = cache(spoilt.hospital)


def compiled(tmp_path, *ways, seed=0, document=spoilt.STUDY):
    """Each way is a function, and the share of patients whom it spoils."""
    tables, draw = dict(sound(seed)), np.random.default_rng(seed)
    for spoil, share in ways:
        spoil(tables, tables["person"].person[draw.random(len(tables["person"])) < share])
    folder = spoilt.write(tables, tmp_path / f"cdm-{len([*tmp_path.glob('cdm-*')])}")
    return cdm.compiled(folder, tmp_path, document)


def request_for(document):
    return first_step(parse_study(document).question()).request


def vetted(table, document=spoilt.STUDY):
    return answers.vetted(request_for(document), "site", table, Limits(), Workspace(Path()))


def causes_of(table, document=spoilt.STUDY):
    """Those that leave the site out of something, or that a result warns of."""
    doubts = weighty_doubts(header_of(request_for(document)), table.provenance, Limits())
    return {each.reason for each in doubts} | ({"outage"} if table.provenance.has_outage else set())


def figures(table):
    """In each arm: its patients, their years at risk, and each outcome's events."""
    inside = truth(parse_study(spoilt.STUDY).cohort, table, 0, table.rows).holds
    treated, days, *events = (
        table.read(each, 0, table.rows) for each in ("treated", "days_at_risk", *OUTCOMES)
    )
    columns = np.nan_to_num([inside, days / 365, *events])
    return np.array([columns[:, inside & (treated == arm)].sum(1) for arm in (0, 1)])


@pytest.fixture(scope="module")
def right(tmp_path_factory):
    return cache(lambda seed: figures(compiled(tmp_path_factory.mktemp("sound"), seed=seed)))


@pytest.mark.parametrize("seed", range(3))
def test_sound_tables_raise_no_doubt(tmp_path, seed):
    table = compiled(tmp_path, seed=seed)
    assert table.provenance.doubts == () and not causes_of(table)
    assert figures(table).min() > 60


@pytest.mark.parametrize("way", spoilt.SETTLED)
def test_what_the_vocabulary_or_the_rules_settle_gives_the_right_counts(tmp_path, right, way):
    table = compiled(tmp_path, (spoilt.SETTLED[way], 0.6))
    assert causes_of(table) <= ({"unmapped records"} if "new feed" in way else set())
    assert {vetted(table).kinds[name] for name in OUTCOMES} == {"number"}
    assert figures(table).tolist() == right(0).tolist()


@pytest.mark.parametrize(("causes", "at"), WAYS)
def test_a_large_loss_is_named(tmp_path, causes, at):
    assert causes_of(compiled(tmp_path, (spoilt.DOUBTED[causes][at], 0.6))) & {*causes.split("|")}


def test_a_trace_of_every_fault_at_once_stops_nothing(tmp_path):
    table = compiled(tmp_path, *((ways[0], 0.002) for ways in spoilt.DOUBTED.values()))
    assert not causes_of(table) and len({each.reason for each in table.provenance.doubts}) > 8
    assert {vetted(table).kinds[name] for name in OUTCOMES} == {"number"}


@pytest.mark.parametrize("seed", range(30))
def test_any_mixture_gives_the_right_counts_or_a_cause_that_is_true(tmp_path, right, seed):
    """A share of patients who are merely not known to be eligible may leave, which biases nothing."""
    draw = random.Random(seed)
    causes, at = draw.choice(WAYS)
    share = draw.choice([0.01, 0.03, 0.1, 0.2, 0.4, 1])
    harmless = [(spoilt.SETTLED[way], draw.random()) for way in draw.sample(QUIET, 2)]
    harmless.sort(key=lambda way: way[0] is spoilt.SETTLED["shifted dates"])
    if re.search(
        "unmapped|unplaced|undated|rough", causes
    ):  # the others would recode or move what was spoilt
        harmless = [(spoilt.SETTLED["repeated rows"], draw.random())]
    table = compiled(tmp_path, (spoilt.DOUBTED[causes][at], share), *harmless, seed=seed % 3)
    if named := causes_of(table):
        assert named & {*causes.split("|")}, (causes, at, share)
    else:
        got, wanted = figures(table), right(seed % 3)
        if causes in ("unknown ages", "unknown sexes"):
            wanted = wanted * (1 - share)
        assert got.sum(0) == pytest.approx(wanted.sum(0), rel=0.05, abs=21), (causes, at, share)
