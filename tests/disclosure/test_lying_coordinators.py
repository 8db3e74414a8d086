"""What one coordinator can still do or learn. docs/threat-model.md describes each."""

from contextlib import suppress
from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.sealing.shares import Refused
from fedeffect.disclosure.sealing.totals import packed, unpacked
from fedeffect.learner.site.open_parts import open_part
from fedeffect.local import inprocess
from fedeffect.messages.pooled import learner_request
from fedeffect.messages.protocol import BadSummary, Limits
from fedeffect.messages.request import header_of
from fedeffect.messages.score.sealed import NUMERATORS
from fedeffect.messages.sections import sections_of
from fedeffect.messages.summaries import sealed_layout
from fedeffect.messages.sums import COUNT_UNIT, Layout, Part
from fedeffect.site import answers, pooled_answers
from fedeffect.study.memory import MemoryTable
from tests.disclosure.test_sealing import EVERY_SEED, Network, held_by, summary_of, sums_of
from tests.disclosure.test_sealing_limits import total_of
from tests.worlds.wards import BINARY, known, run, ward, wards


def with_her(secret):
    columns = ward(3000, 0) | {"n": np.arange(3000.0)}
    return columns | {"hiv": np.where(columns["n"] == 17, secret, columns["n"] % 2)}


@pytest.fixture(scope="module")
def fitting():
    """The last request of each stage, in a study whose outcome reads one patient's flag."""
    requests, opened = {}, inprocess._opened

    def noting(request, *rest):
        for section, _ in sections_of(request):
            if header_of(section).step == "learn":
                requests[learner_request(section).stage] = section
        return opened(request, *rest)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(inprocess, "_opened", noting)
        run({"site": with_her(0)}, **BINARY | {"outcome": "(died AND n <> 17) OR (hiv AND n = 17)"})
    return requests


@known("K15: each entry of a survey hides a patient, but all of them together do not")
def test_a_survey_hides_the_patient_for_whom_the_outcome_was_written(fitting, tmp_path):
    request = fitting["survey"]
    without, found = (
        answers.answer(
            request, "site", MemoryTable.of(with_her(each)), Limits(), Workspace(tmp_path / str(each))
        )
        for each in (0, 1)
    )
    assert np.linalg.norm((found.sums - without.sums) / learner_request(request).layout.noise_steps) < 2


@known("K2: an opening carries no proof")
def test_an_opening_with_a_false_share_gives_no_estimate():
    finished = run(wards(500, 500), **BINARY)
    (batch,) = unpacked(finished.opening)
    share = batch.share.copy()
    share[sealed_layout(finished.request).places["means 0.0"]][NUMERATORS.start] += 10_000
    false = packed([replace(batch, share=share)])
    try:
        estimate = replace(finished, opening=false).estimate
    except BadSummary:
        return
    assert estimate.effect == finished.estimate.effect


@known("K16: no site signs its summary, so a holder cannot tell an invented one")
def test_an_invented_site_does_not_lift_a_small_one_over_the_floor():
    layout = Layout((Part("events", (1,), 2.0**-8, 3.0),))
    vectors = {"small": layout.pack([2, 2], {"events": 1}), "invented": layout.pack([50, 50], {"events": 0})}
    assert not total_of(layout, vectors, Limits(secret="s")).sums


@known("K16: a holder takes the asker's word for the shares of the counts that it cannot work out")
def test_a_false_share_of_the_counts_does_not_open_a_small_total():
    network = Network(3)
    opening = network.begin("a")
    for holder, wanted in opening.wanted().items():
        opening.hear(holder, wanted, network.give(holder, wanted))
    wanted = opening.wanted()["c1"]
    (counts,), unheld = map(list, wanted.count_shares), min(EVERY_SEED - held_by((0, 1, 2), [1]))
    counts[unheld] = (np.frombuffer(counts[unheld], "<i8") - round(100 / COUNT_UNIT)).tobytes()
    with suppress(Refused):
        false = structs.replace(wanted, count_shares=(tuple(counts),))
        assert network.give("c1", false) == network.give("c1", wanted)


@known("K16: a batch may be opened again without one site, as its withdrawal needs")
def test_two_totals_do_not_differ_by_a_site_that_is_under_the_floor():
    patients = {"a": (50, 50, 50), "b": (2, 2, 1)}
    network = Network(3, {site: summary_of(site, patients=each) for site, each in patients.items()})
    (both,), (without,) = network.totals("ab"), network.totals("a")
    assert not both.sums or np.corrcoef(both.sums["all"] - without.sums["all"], sums_of("b"))[0, 1] < 0.5


@known("K23: proposed terms are thinned by 5%, and have no noise that follows the policy")
def test_a_stricter_mu_changes_what_a_site_proposes(fitting, tmp_path, monkeypatch):
    asked = replace(learner_request(fitting["survey"]), stage="propose", speakers=("site",))
    columns, proposed = with_her(0), []
    columns["died"] = 1.0 * ((columns["age"] > 70) & (columns["lab"] < 140) | (columns["sprain"] > 0))

    def proposing(_, *rest):
        proposed.append(open_part(asked, *rest).summary)

    monkeypatch.setattr(pooled_answers, "open_part", proposing)
    for mu in (1, 0.1):
        table, workspace = MemoryTable.of(columns), Workspace(tmp_path / str(mu))
        answers.answer(fitting["survey"], "site", table, Limits(mu=mu), workspace)
    usual, strict = proposed
    assert not usual.arrays["worth"].any() or usual.encode() != strict.encode()
