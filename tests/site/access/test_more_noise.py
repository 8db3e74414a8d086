"""The further noise that a site asks for reaches every round, and leaves the interval as narrow."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.combining.totals.warnings import MORE_NOISE
from fedeffect.disclosure.cost import Cost
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.exact.message import Message
from fedeffect.local import inprocess
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.sealed import protection_in
from fedeffect.messages.sections import essence
from fedeffect.site.access.budget import Budget
from fedeffect.site.access.groups import Sums
from fedeffect.site.access.more_noise import MoreNoise
from fedeffect.site.access.policy import Policy
from fedeffect.site.database import Database
from tests.site.harness import Hospital, question
from tests.worlds import wards


def run(monkeypatch, noise, draw):
    """Only the smallest hospital asks for it. The outcome is rare."""
    sites = wards.wards(1500, 1500, 70)
    for at, columns in enumerate(sites.values()):
        columns["died"] *= np.random.default_rng(at).random(len(columns["died"])) < 0.08
    usual = inprocess._answer

    def answer(request, limits, site, *rest):
        is_more = site == "site_2" and Message.decode(request).meta["step"] != "profile"
        return usual(request, replace(limits, more_noise=noise) if is_more else limits, site, *rest)

    with monkeypatch.context() as patch:
        patch.setattr(inprocess, "_answer", answer)
        return wards.run(sites, {"limits": Limits(secret=str(draw))}, **wards.BINARY)


def test_a_small_site_stays_in_and_widens_no_interval_unless_it_blurs_the_outcomes(monkeypatch):
    def width(noise):
        found = [run(monkeypatch, noise, draw).estimate for draw in range(6)]
        assert {site.status for each in found for site in each.sites} == {"included"}
        assert any(MORE_NOISE in each for each in found[0].warnings) == (noise != (1, 1))
        return np.mean([each.effect.high - each.effect.low for each in found])

    usual = width(MoreNoise())
    assert width(MoreNoise(1, 16)) < 1.05 * usual and width(MoreNoise(8, 8)) > 1.1 * usual


def test_a_total_states_the_noise_that_it_has(monkeypatch):
    runs = [run(monkeypatch, MoreNoise(1, 16), draw) for draw in range(24)]
    totals = [total for each in runs for total in totals_of(each.request, each.summaries, each.opening)]
    assert len(totals) == len(runs)
    for part, times in (("events 0.0", 1), ("rows 0.0", 16)):
        drawn = np.var([each.sums[part] for each in totals], axis=0, ddof=1).mean()
        stated = np.mean([each.variances[part] for each in totals])
        assert drawn == pytest.approx(stated, rel=0.45)
        assert stated == pytest.approx(9 * times)


async def test_a_site_raises_its_noise_in_every_round_and_keeps_it_for_a_repeat(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text('[columns]\nany = ["*"]\n[approval]\nbudget = 1.5')
        site.start()

        async def scales(study, seed):
            asked = replace(question(), seed=seed, cohort="n <> 17" if seed % 2 else None)
            _, *rounds = await site.script.run(study, asked, owner=f"analyst {seed}")
            bodies = [call.body for _, call in rounds if call]
            return [protection_in(Message.decode(each)).noise_scale for each in bodies], bodies

        first, *_, last = [await scales(f"study{seed}", seed) for seed in range(5)]
        assert min(first[0]) == 1 < min(last[0])
        site.kill()
        site.start()
        assert await scales("repeat", 4) == last


@pytest.mark.parametrize(("by_study", "by_site"), [(1, 16), (4, 1), (4, 16)])
def test_no_noise_lowers_the_charge_for_the_stated_rows(by_study, by_site):
    """They have five patients of it in each arm."""
    database, asked = Database(":memory:"), replace(question(), noise=by_study)
    Budget(database).charge("key", "ann", asked, Cost(member=2.0), Policy(), MoreNoise(1, by_site))
    entered = msgspec.json.decode(database.value("SELECT question FROM spending"), type=Sums)
    assert entered.cost.member == pytest.approx(1 / 25 + (2.0 * 1.35 - 1 / 25) / (by_study * by_site))


def test_fitting_rounds_have_the_noise_that_they_are_charged_for():
    scales = set()

    def noting(ask, *sites):
        replies = [*map(ask, *sites)]
        if header_of(Message.decode(ask.args[0])).step == "learn":
            scales.update(protection_in(Message.decode(each)).noise_scale for each in replies)
        return replies

    wards.run(wards.wards(500), {"mapper": noting}, noise=4)
    assert min(scales) >= 2


def test_a_kept_fitting_answer_is_not_given_to_a_study_with_other_noise():
    def essences(noise):
        found = []

        def noting(ask, *sites):
            found.append(essence(Message.decode(ask.args[0])))
            return map(ask, *sites)

        wards.run(wards.wards(500), {"mapper": noting}, noise=noise)
        return found[:2]

    (profile, fit), (same, other) = essences(1), essences(4)
    assert profile == same and fit and other and fit != other
