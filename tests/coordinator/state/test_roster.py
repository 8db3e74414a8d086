"""The bound on a silent site's cohort holds even where the site codes its columns otherwise."""

from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.workspace import Workspace
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.roster import Roster
from fedeffect.messages.protocol import Limits
from fedeffect.wire.api import PROTOCOL
from tests.worlds.wards import study, tables, wards

FAULTS = {
    "none": ("lab < 135", "lab", lambda lab: lab),
    "units": ("lab < 135", "lab", lambda lab: lab * 18),
    "words": ("payer = 'b'", "payer", lambda payer: np.array([f"plan {each}" for each in payer], object)),
    "left join": ("diabetes = 0", "diabetes", lambda flag: np.where(flag, 1, np.nan)),
}


def roster_of(sites, limits=None):
    roster = Roster()
    for site, table in tables(sites).items():
        profile = standing_profile(table, table.kinds, limits or Limits(), Workspace(Path()))
        raw = {name: msgspec.Raw(msgspec.json.encode(each)) for name, each in profile.items()}
        rows = table.rows - table.rows % 11
        member = records.SiteMembership(
            rows=rows, extract_date=None, columns=msgspec.Raw(b"[]"), profile=raw, protocol=PROTOCOL
        )
        roster.apply(roster.next_key(site), records.encode(member))
    return roster


@pytest.mark.parametrize("fault", FAULTS)
def test_a_bound_rests_only_on_columns_that_are_coded_as_the_others_are(fault):
    (cohort, column, recode), sites = FAULTS[fault], wards(3000, 3000, 3000, 3000)
    own = sites["site_3"]
    truth = {"lab": own["lab"] < 135, "payer": own["payer"] == "b", "diabetes": own["diabetes"] == 0}[column]
    own[column] = recode(own[column])
    roster, question = roster_of(sites), study(cohort=cohort).question()
    bound = roster.bounding(question, ["site_3"], roster.chosen_by(question).participants, {})()["site_3"]
    assert truth.sum() <= bound.rows <= (600 if fault == "none" else 3010)
    assert bound.table_rows >= 3000


@pytest.mark.parametrize("min_cell", [11, 30])
def test_no_draw_of_the_noise_makes_a_left_joined_flag_bound_a_cohort(min_cell):
    sites, question = wards(1500, 1500, 1500), study(cohort="diabetes = 0").question()
    sites["site_2"]["diabetes"] = FAULTS["left join"][2](sites["site_2"]["diabetes"])
    for draw in range(15):
        roster = roster_of(sites, Limits(min_cell=min_cell, secret=str(draw)))
        participants = roster.chosen_by(question).participants
        assert roster.bounding(question, ["site_2"], participants, {})()["site_2"].rows > 1400


def test_a_profile_of_an_earlier_protocol_bounds_nothing():
    roster, question = roster_of(wards(3000, 3000, 3000)), study(cohort="lab < 135").question()
    earlier = msgspec.structs.replace(roster.sites["site_2"], protocol=PROTOCOL - 1)
    roster.apply(roster.next_key("site_2"), records.encode(earlier))
    bounded = roster.bounding(question, ["site_1", "site_2"], roster.chosen_by(question).participants, {})()
    assert bounded["site_1"].rows < 600 and bounded["site_2"].rows >= 3000
