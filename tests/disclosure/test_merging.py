"""What a small late site may cost the total that it joins."""

from itertools import combinations

import numpy as np
import pytest

from fedeffect.disclosure.sealing.batches import Batch
from fedeffect.disclosure.sealing.dealing import deal
from fedeffect.disclosure.sealing.merging import Merging, counting
from fedeffect.disclosure.sealing.totals import OpenedBatch
from fedeffect.messages.sealed import SEEDS, Label, Protection
from fedeffect.messages.sums import Layout, Part

LAYOUT = Layout((Part("all", (1,), 1.0, 1.0), Part("subgroup", (1,), 1.0, 1.0, needs=(2,))), counts=3)


def label(site, patients, noise_scale=1.0):
    counts = LAYOUT.pack(patients, {"all": 0, "subgroup": 0})[:3].tobytes()
    return Label(site, Protection(11, noise_scale), counts, b"", b"")


def opened(*sites, repeat=0):
    """With neither masks nor noise."""
    return OpenedBatch(sites, repeat, np.zeros(LAYOUT.size, np.int64))


def merging(*labels):
    return Merging(counting(LAYOUT), {each.site: each for each in labels}, claims=True, is_last=False)


@pytest.mark.parametrize(("in_subgroup", "joins"), [(5, True), (23, False), (40, True)])
def test_no_merger_closes_a_subgroup_that_had_opened(in_subgroup, joins):
    rules = merging(label("large", [500, 500, in_subgroup]), label("small", [30, 6, 0]))
    (parts,) = rules.choices([opened("large"), opened("small")])
    assert rules.is_worth_trying(parts, [Batch.of([each]) for each in rules.labels.values()]) == joins
    assert rules.loses_nothing(opened("large", "small", repeat=1), parts) == joins


def test_a_site_that_asks_for_more_noise_joins_no_total_that_has_opened():
    rules = merging(label("large", [500, 500, 50]), label("small", [30, 6, 0], noise_scale=2.5))
    assert not [*rules.choices([opened("large"), opened("small")])]


def test_sites_that_sealed_before_and_after_a_growth_can_share_a_total():
    """Each seed's noise needs one coordinator that holds that seed of every site."""
    before, after = deal((0, 1, 2)), deal((0, 1, 2, 3))
    assert {seed for seat in before for seed in before[seat] if seed in after[seat]} == {*range(SEEDS)}


def test_so_can_those_of_any_two_lists_of_three_to_five_of_which_one_holds_the_other():
    lists = [seats for count in (3, 4, 5) for seats in combinations(range(5), count)]
    assert all(len(held) <= 7 for seats in lists for held in deal(seats).values())
    for fewer, more in combinations(lists, 2):
        if {*fewer} < {*more}:
            shared = {seed for seat in fewer for seed in deal(fewer)[seat] if seed in deal(more)[seat]}
            assert shared == {*range(SEEDS)}
