"""The rules of sealed sums, with no network."""

import dataclasses
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace
from scipy import stats

from fedeffect.disclosure.sealing import envelopes
from fedeffect.disclosure.sealing.alone import open_alone
from fedeffect.disclosure.sealing.batches import Batch, partition, protection_for, repeats
from fedeffect.disclosure.sealing.dealing import deal, majority
from fedeffect.disclosure.sealing.envelopes import Addressee, BadEnvelope, Scope
from fedeffect.disclosure.sealing.masks import normal_draws, seal, seeds_of
from fedeffect.disclosure.sealing.opening import Opening
from fedeffect.disclosure.sealing.shares import Refused, Shares, give
from fedeffect.disclosure.sealing.totals import OpenedBatch, packed, totals, unpacked
from fedeffect.disclosure.sums import protected, protection_of
from fedeffect.exact.message import Message, sha256
from fedeffect.messages import sealed
from fedeffect.messages.protocol import BadSummary, Limits
from fedeffect.messages.sealed import SEEDS, Label, Protection
from fedeffect.messages.sums import Layout, Part, TooLarge

LAYOUT = Layout((Part("all", (4000,), 2.0**-10, 2.0), Part("few", (3,), 2.0**-10, 1.0, needs=(2,))), counts=3)
SCOPE = Scope("study", "request")
LIMITS = Limits(secret="the table")
EVERY_SEED = set(range(SEEDS))


def sums_of(site):
    return np.random.default_rng(list(site.encode())).normal(0, 100, 4000)


def summary_of(site, limits=LIMITS, patients=(10, 10, 1)):
    exact = LAYOUT.pack(patients, {"all": sums_of(site), "few": 7})
    return Message(arrays=seal(LAYOUT, exact, limits, site.encode()))


def error_of(total):
    return total.sums["all"] - sum(map(sums_of, total.sites))


class Network:
    def __init__(self, seats, summaries=None):
        self.holders = {f"c{seat}": Addressee(envelopes.new_key()) for seat in range(seats)}
        keys = {seat: holder.public for seat, holder in enumerate(self.holders.values())}
        self.summaries = summaries or {site: summary_of(site) for site in "abcdef"}
        self.labels = {site: Label.of(LAYOUT, site, each) for site, each in self.summaries.items()}
        self.envelopes = {
            site: envelopes.address(SCOPE, self.labels[site], LIMITS.secret, keys) for site in self.summaries
        }
        self.fixed = []

    def begin(self, sites=None, groups=None):
        labels = {site: self.labels[site] for site in sites or self.labels}
        batches = partition(self.fixed, labels, groups or dict.fromkeys(labels))
        self.fixed += [batch for batch in batches if batch not in self.fixed]
        keys = {name: holder.public for name, holder in self.holders.items()}
        return Opening(SCOPE, batches, labels, self.envelopes, keys, LAYOUT.words)

    def give(self, name, wanted):
        return give(LAYOUT, self.fixed, wanted, self.holders[name])

    def gather(self, opening, up=None):
        while wanted := opening.wanted():
            for name, each in wanted.items():
                opening.hear(name, each, self.give(name, each) if up is None or name in up else None)
        return opening

    def open(self, sites=None, groups=None, up=None):
        shares = self.gather(self.begin(sites, groups), up).shares()
        return packed(OpenedBatch(b.sites, repeats(self.fixed)[b], share) for b, share in shares.items())

    def totals(self, sites=None, groups=None):
        summaries = {site: self.summaries[site] for site in sites or self.summaries}
        return totals(LAYOUT, summaries, Message.decode(self.open(sites, groups).encode()))


def held_by(seats, coalition):
    return {seed for seat in coalition for seed in deal(seats)[seat]}


@pytest.mark.parametrize("count", range(1, 10))
def test_every_majority_holds_all_seeds_and_no_small_coalition_does(count):
    for seats in combinations(range(9), count):
        assert all(held_by(seats, up) == EVERY_SEED for up in combinations(seats, majority(count)))
        few = min(majority(count) - 1, 2)
        assert all(held_by(seats, coalition) != EVERY_SEED for coalition in combinations(seats, few))


def test_a_coordinator_that_keeps_its_seat_never_completes_its_seeds():
    for count in range(2, 10):
        for seats in combinations(range(9), count):
            assert all(seat not in held for seat, held in deal(seats).items())


@pytest.mark.parametrize("seats", [1, 2, 3, 4, 5, 7])
def test_any_majority_of_any_network_opens_the_same_bytes(seats):
    network = Network(seats)
    expected = open_alone(LAYOUT, network.summaries, LIMITS.secret, dict.fromkeys("abcdef")).encode()
    for up in list(combinations(network.holders, majority(seats)))[:10]:
        assert network.open(up=up).encode() == expected


def test_the_bytes_are_pinned():
    assert sha256(Network(3).open().encode())[:16] == "abd187f324195515"


@pytest.mark.parametrize("seats", [3, 5])
def test_no_minority_opens_even_the_counts(seats):
    network = Network(seats)
    for up in combinations(network.holders, majority(seats) - 1):
        assert network.gather(network.begin(), up).state == "short"


def test_a_batch_gets_the_noise_and_the_floor_once():
    (total,) = Network(3).totals()
    assert total.sites == tuple("abcdef")
    assert total.patients == pytest.approx([60, 60, 6], abs=12)
    assert error_of(total).std() == pytest.approx(2, rel=0.04)
    assert abs(error_of(total).mean()) < 0.15
    assert (total.variances["all"] == 4).all()
    assert "few" not in total.sums


def test_no_share_covers_a_closed_part():
    network = Network(3)
    assert not unpacked(network.open())[0].share[LAYOUT.places["few"]].any()
    assert not unpacked(network.open("a"))[0].share[LAYOUT.counts :].any()


def test_a_part_opens_once_its_own_count_reaches_the_floor():
    (total,) = Network(3, {site: summary_of(site, patients=(10, 10, 10)) for site in "abcd"}).totals()
    assert total.sums["few"] == pytest.approx([28] * 3, abs=4)


def test_a_holder_refuses_counts_that_differ_from_its_own_shares():
    network = Network(3)
    opening = network.begin("a")
    for name, wanted in opening.wanted().items():
        opening.hear(name, wanted, network.give(name, wanted))
    wanted = opening.wanted()["c0"]
    with pytest.raises(Refused, match="not the counts"):
        network.give("c0", replace(wanted, count_shares=((bytes(24),) * SEEDS,)))


def test_a_batch_gets_the_most_that_any_of_its_sites_asks_for():
    asked = {"a": replace(LIMITS, mu=0.5), "b": replace(LIMITS, min_cell=20), "c": LIMITS}
    network = Network(3, {site: summary_of(site, each, (40, 40, 9)) for site, each in asked.items()})
    (total,) = network.totals()
    assert error_of(total).std() == pytest.approx(4, rel=0.04)
    assert protection_for(map(protection_of, asked.values()), 0) == Protection(20, 2.0)
    assert "few" not in total.sums


def test_a_far_stricter_site_does_not_close_the_others_sums():
    summaries = {site: summary_of(site) for site in "abcd"}
    others, strict = Network(3, summaries | {"z": summary_of("z", replace(LIMITS, min_cell=500))}).totals()
    assert others.sites == tuple("abcd") and "all" in others.sums
    assert strict.sites == ("z",) and not strict.sums


def test_no_floor_is_more_than_doubled_by_two_sites_that_ask_for_different_things():
    asked = {"a": LIMITS, "b": replace(LIMITS, min_cell=30), "c": replace(LIMITS, mu=1 / 3)}
    network = Network(1, {site: summary_of(site, each) for site, each in asked.items()})
    assert [batch.sites for batch in unpacked(network.open())] == [("a", "b"), ("c",)]


def test_a_summary_may_not_ask_for_noise_that_no_holder_would_give():
    fine = Layout((Part("all", (1,), 2.0**-32, 1.0),))
    exact = fine.pack([30, 30], {"all": 1})
    sealed.check(fine, Message(arrays=seal(fine, exact, replace(LIMITS, mu=0.01), b"a")))
    with pytest.raises(BadSummary, match="more noise"):
        sealed.check(fine, Message(arrays=seal(fine, exact, replace(LIMITS, mu=2.0**-15), b"a")))


def test_without_noise_the_total_is_exact():
    limits = replace(LIMITS, min_cell=1)
    (total,) = Network(3, {site: summary_of(site, limits) for site in "ab"}).totals()
    assert abs(error_of(total)).max() <= 2.0**-10


def test_a_site_that_protects_its_own_sums_is_a_total_of_its_own():
    network = Network(3)
    exact = LAYOUT.pack((50, 50, 0), {"all": sums_of("own"), "few": 0})
    own = Message(
        arrays=sealed.arrays(LAYOUT, protected(LAYOUT, exact, LIMITS, b"own"), protection_of(LIMITS))
    )
    _, total = totals(LAYOUT, network.summaries | {"own": own}, network.open())
    assert total.sites == ("own",) and set(total.sums) == {"all"}
    assert error_of(total).std() == pytest.approx(2, rel=0.04)


def test_a_retry_gives_the_same_summary_and_other_sums_get_another_mask():
    assert summary_of("a").encode() == summary_of("a").encode()
    moved = sealed.vector_of(LAYOUT, summary_of("a", patients=(11, 10, 1))) - sealed.vector_of(
        LAYOUT, summary_of("a")
    )
    assert np.abs(moved / 2**63).mean() == pytest.approx(0.5, abs=0.03)


def test_another_seating_gets_other_seeds():
    labels = [Label.of(LAYOUT, "a", summary_of("a", replace(LIMITS, seating=each))) for each in ("x", "y")]
    first, second = (set(seeds_of(LIMITS.secret, each.nonce)) for each in labels)
    assert len(first | second) == 2 * SEEDS


def test_late_sites_get_a_batch_and_the_first_keeps_its_noise():
    network = Network(3)
    (first,) = network.totals("abc")
    again, late = network.totals()
    assert (again.sums["all"] == first.sums["all"]).all()
    assert late.sites == tuple("def") and (late.variances["all"] == 4).all()


def test_each_further_batch_of_a_site_has_twice_the_variance():
    network = Network(3, {site: summary_of(site, patients=(30, 30, 0)) for site in "abcde"})
    found = [network.totals(sites)[0] for sites in ("abcde", "abcd", "abc")]
    assert [error_of(total).var() for total in found] == pytest.approx([4, 8, 16], rel=0.08)
    assert [total.variances["all"][0] for total in found] == pytest.approx([4, 8, 16])
    assert abs(np.corrcoef(error_of(found[0]), error_of(found[1]))[0, 1]) < 0.05


def test_the_usual_noise_goes_to_one_batch_of_a_site_whenever_it_comes():
    listed = [("ab", False), ("c", False), ("abc", True), ("ab", True), ("d", True), ("bd", False)]
    fixed = [Batch(tuple(sites), "", claims) for sites, claims in listed]
    assert [*repeats(fixed + fixed).values()] == [1, 1, 0, 2, 0, 3]


def test_a_batch_is_split_only_if_it_comes_to_mix_groups():
    network = Network(3)
    network.open(groups=dict(zip("abcdef", "xxxyyy", strict=True)))
    split = unpacked(network.open(groups=dict(zip("abcdef", "yyyyyx", strict=True))))
    assert [("".join(batch.sites), batch.repeat) for batch in split] == [("abc", 0), ("de", 1), ("f", 1)]


def test_a_holder_gives_nothing_for_a_batch_that_the_ledger_lacks():
    network = Network(3)
    wanted = network.begin().wanted()["c0"]
    with pytest.raises(Refused, match="not fixed"):
        network.give("c0", replace(wanted, members=wanted.members[1:]))
    with pytest.raises(Refused, match="not fixed"):
        network.give("c0", replace(wanted, batches=(Batch.of([network.labels["a"]]),)))


def test_a_holder_gives_nothing_for_a_batch_that_magnifies_a_site():
    network = Network(3)
    wanted = network.begin("a").wanted()["c0"]
    network.fixed.append(Batch.of([network.labels["a"]] * 50))
    with pytest.raises(Refused, match="twice"):
        network.give("c0", replace(wanted, batches=(network.fixed[-1],)))


def test_a_holder_opens_no_sites_seeds_under_a_second_label():
    network = Network(3)
    wanted = network.begin("a").wanted()["c0"]
    bare = replace(network.labels["a"], protection=Protection(1, 0.0))
    network.fixed.append(Batch.of([bare]))
    members = (*wanted.members, replace(wanted.members[0], label=bare, envelope=None))
    with pytest.raises(Refused, match="twice"):
        network.give("c0", replace(wanted, batches=(network.fixed[-1],), members=members))


def test_one_seeds_noise_is_normal_into_its_tails_and_never_repeats():
    normal = normal_draws([bytes(64)], b"")
    draws = np.concatenate([normal(1_000_000), normal(1_000_000)])
    edges = [-np.inf, *np.linspace(-4.25, 4.25, 171), np.inf]
    expected = len(draws) * np.diff(stats.norm.cdf(edges))
    assert stats.chisquare(np.histogram(draws, edges)[0], expected).pvalue > 0.001
    assert len(np.unique(draws)) > 0.999 * len(draws)


def test_a_coordinator_that_restarts_opens_an_envelope_with_nothing_but_its_key():
    network = Network(3)
    expected = network.open().encode()
    envelopes._unwrapped.cache_clear()
    assert network.open().encode() == expected


def test_noise_that_would_overflow_is_refused():
    network = Network(1)
    network.fixed = [Batch(("a",), str(number), True) for number in range(100)]
    with pytest.raises(Refused, match="more noise"):
        network.open()


def test_an_envelope_opens_for_no_other_study_site_or_protection():
    network = Network(3)
    holder, label = network.holders["c0"], network.labels["a"]
    envelope = network.envelopes["a"][holder.public]
    assert tuple(holder.seeds(SCOPE, label, envelope)) == deal((0, 1, 2))[0]
    for scope, other in [
        (Scope("another", "request"), label),
        (SCOPE, replace(label, site="b")),
        (SCOPE, replace(label, protection=Protection(1, 0.0))),
    ]:
        with pytest.raises(BadEnvelope):
            holder.seeds(scope, other, envelope)
    with pytest.raises(BadEnvelope):
        holder.seeds(SCOPE, label, envelope[:10])


def test_seeds_that_the_summary_does_not_commit_to_are_found():
    network = Network(3)
    keys = {seat: holder.public for seat, holder in enumerate(network.holders.values())}
    network.envelopes["b"] = envelopes.address(SCOPE, network.labels["b"], "other", keys)
    opening = network.gather(network.begin())
    assert (opening.state, opening.broken) == ("short", {"b"})


def test_holders_that_disagree_stop_the_opening():
    network = Network(3)
    opening = network.begin()
    wanted = opening.wanted()
    opening.hear("c0", wanted["c0"], network.give("c0", wanted["c0"]))
    wrong = Shares(tuple((hand, (bytes(24),)) for hand, _ in network.give("c1", wanted["c1"]).given))
    with pytest.raises(Refused, match="c1 differs from that of c0"):
        opening.hear("c1", wanted["c1"], wrong)


def test_an_opening_must_fit_the_summaries():
    network = Network(3)
    opening = network.open()
    for summaries, reason in [
        (network.summaries | {"g": summary_of("g")}, "leaves out g"),
        ({site: network.summaries[site] for site in "abc"}, "once each"),
        (network.summaries | {"a": summary_of("g")}, "no possible total"),
    ]:
        with pytest.raises(BadSummary, match=reason):
            totals(LAYOUT, summaries, opening)


def test_narrow_sums_add_up_exactly_and_a_total_that_outgrows_them_is_refused():
    layout = Layout((Part("narrow", (3,), 1.0, 8.0, bits=32), Part("wide", (1,), 1.0, 8.0)))
    limits = Limits(mu=np.inf)

    def total_of_three(each):
        vector = layout.pack([20, 20], {"narrow": [-5, 0, each], "wide": [2**40]})
        summaries = {site: Message(arrays=seal(layout, vector, limits, site.encode())) for site in "abc"}
        (found,) = totals(
            layout, summaries, open_alone(layout, summaries, limits.secret, dict.fromkeys("abc"))
        )
        return [*found.sums["narrow"], *found.sums["wide"]]

    assert total_of_three(2**28) == [-15, 0, 3 * 2**28, 3 * 2**40]
    with pytest.raises(BadSummary, match="no possible total"):
        total_of_three(2**29)
    with pytest.raises(TooLarge):
        total_of_three(2**30)


def test_sums_of_few_bits_open_exactly_and_one_that_may_wrap_spoils_no_other():
    strict = Part("strict", (3,), 1.0, 0.1).within([5, 500, 50_000])
    layout = Layout((strict, Part("wrapping", (3,), 1.0, 0.1, wraps=True).within(100)))
    limits = Limits(mu=np.inf)
    vector = layout.pack([20, 20], {"strict": [-1, 166, -16_666], "wrapping": [-33, 100, 33]})
    summaries = {site: Message(arrays=seal(layout, vector, limits, site.encode())) for site in "abc"}
    (found,) = totals(layout, summaries, open_alone(layout, summaries, limits.secret, dict.fromkeys("abc")))
    assert summaries["a"].arrays["sealed_narrow"].nbytes == 8
    assert [*found.sums["strict"], *found.sums["wrapping"]] == [-3, 498, -49_998, -99, 300 - 256, 99]


def test_any_majority_opens_sums_of_few_bits_to_the_same_bytes(monkeypatch):
    few_bits = dataclasses.replace(LAYOUT, parts=tuple(part.within(4000) for part in LAYOUT.parts))
    monkeypatch.setitem(globals(), "LAYOUT", few_bits)
    test_any_majority_of_any_network_opens_the_same_bytes(5)
