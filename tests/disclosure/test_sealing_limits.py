"""What sealed sums hold to at their edges, and where they do not yet."""

import numpy as np
import pytest

from fedeffect.disclosure.sealing.alone import open_alone
from fedeffect.disclosure.sealing.batches import Batch, protection_for, repeats
from fedeffect.disclosure.sealing.masks import seal
from fedeffect.disclosure.sealing.totals import totals
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import Limits
from fedeffect.messages.sealed import Protection
from fedeffect.messages.sums import LARGEST, Layout, Part


def total_of(layout, vectors, limits):
    summaries = {
        site: Message(arrays=seal(layout, vector, limits, site.encode())) for site, vector in vectors.items()
    }
    [total] = totals(layout, summaries, open_alone(layout, summaries, limits.secret, dict.fromkeys(vectors)))
    return total


def test_no_list_of_batches_tells_twice_as_much_of_a_site_as_one_opening():
    rng = np.random.default_rng(1)
    for _ in range(300):
        members = [tuple(site for site in "abcd" if rng.random() < 0.6) or ("a",) for _ in range(12)]
        fixed = [Batch(sites, str(rng.integers(3)), bool(rng.integers(2))) for sites in members]
        scales = {
            batch: protection_for([Protection(11, 1.0)], repeat).noise_scale
            for batch, repeat in repeats(fixed).items()
        }
        for site in "abcd":
            assert sum(scale**-2 for batch, scale in scales.items() if site in batch.sites) < 2


def test_two_batches_that_differ_in_one_site_have_unrelated_noise():
    layout = Layout((Part("all", (20_000,), 2.0**-9, 2.0),))
    vector = layout.pack([50, 50], {"all": 0})
    both, one = (total_of(layout, dict.fromkeys(sites, vector), Limits(secret="s")) for sites in ("ab", "a"))
    assert np.std(both.sums["all"] - one.sums["all"]) == pytest.approx(2 * np.sqrt(2), rel=0.02)


def test_the_largest_sums_of_many_sites_do_not_wrap():
    layout = Layout((Part("all", (2,), 1.0, 1000.0),))
    vector = layout.pack([1, 1], {"all": [LARGEST - 1, 1 - LARGEST]})
    total = total_of(layout, {f"{site:04}": vector for site in range(1000)}, Limits(secret="s"))
    assert total.sums["all"] / (LARGEST - 1) == pytest.approx([1000, -1000], rel=1e-12)


@pytest.mark.parametrize("mu", [0.01, 1, 100])
def test_the_noise_has_its_stated_variance_under_any_policy(mu):
    layout = Layout((Part("all", (20_000,), 2.0**-8, 3.0),))
    total = total_of(layout, {"a": layout.pack([5000, 5000], {"all": 0})}, Limits(secret="s", mu=mu))
    assert np.var(total.sums["all"]) == pytest.approx(total.variances["all"][0], rel=0.05)
