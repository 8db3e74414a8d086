"""One site's impossible sealed sums do not fail a study. All times here are virtual."""

import numpy as np
import pytest

from fedeffect.coordinator.scheduling.rounds import BAD_SUMS
from fedeffect.disclosure.sealing.alone import open_alone
from fedeffect.disclosure.sealing.masks import count_masks, masks
from fedeffect.disclosure.sealing.totals import unpacked
from fedeffect.exact.message import Message
from fedeffect.messages.sums import LARGEST
from tests.coordinator.sealed_toy import LAYOUT, LIMITS, sealed_summary_of
from tests.coordinator.test_sealed_rounds import batches, start
from tests.simulation.world import Violation


@pytest.mark.parametrize("step", ["fit", "score"])
def test_the_site_is_found_and_left_out_of_that_round(simulated, step):
    @simulated
    async def _(net):
        await start(net, {"a": 1000, "b": 900, "faulty": 200})
        sound = net.sites["faulty"].summary

        def spoiled(task):
            if task.step != step:
                return sound(task)
            sent = Message.decode(sound(task))
            words = sent.arrays["sealed"].copy()
            words[-1] ^= 1 << 60
            return Message(sent.meta, {**sent.arrays, "sealed": words}).encode()

        net.sites["faulty"].summary = spoiled
        status = await net.analyst.until(study := await net.analyst.submit("key"))
        assert status.state == "published"
        if step == "fit":
            assert (status.missed_planning, await batches(net, study)) == (("faulty",), [("a b faulty", 1)])
        else:
            assert await batches(net, study) == [("a b", 2)]
            assert BAD_SUMS.reason in str(await net.analyst.result(study))


@pytest.mark.parametrize("opens", ["of_counts", "of_vector"])
def test_the_simulator_notices_a_probe_that_shows_a_sites_sums(simulated, monkeypatch, opens):
    def with_no_noise(probe, hand, *counts):
        return (masks if counts else count_masks)(LAYOUT, probe._keys(hand))

    monkeypatch.setattr(f"fedeffect.disclosure.sealing.shares._Probe.{opens}", with_no_noise)
    with pytest.raises(Violation, match="blind probes"):
        test_the_site_is_found_and_left_out_of_that_round(simulated, "score")


def test_a_probe_shows_only_noise_of_a_sound_site():
    summaries = {str(n): Message.decode(sealed_summary_of(str(n), "request", 4)) for n in range(100)}
    probes = open_alone(LAYOUT, summaries, LIMITS.secret, {site: site for site in summaries}, probes=True)
    shown = [summaries[each.sites[0]].arrays["sealed"] - each.share for each in unpacked(probes)]
    assert np.std(shown, axis=0) == pytest.approx(LARGEST / 64, rel=0.25)
