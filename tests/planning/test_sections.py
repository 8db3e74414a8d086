"""Rounds that ask several things at once."""

import numpy as np
import pytest
from msgspec import ValidationError
from msgspec.structs import replace

from fedeffect.disclosure.sealing.envelopes import Addressee, BadEnvelope, Scope, address_sections, new_key
from fedeffect.exact.message import Message
from fedeffect.messages.protocol import BadSummary, Limits
from fedeffect.messages.request import MOST_SECTIONS, header_of
from fedeffect.messages.sections import (
    Section,
    answered,
    essence,
    joined,
    joined_request,
    section_in,
    sections_of,
)
from fedeffect.messages.summaries import check_summary, labels_of, most_summary_bytes, summary_bytes
from fedeffect.planning import fitting
from tests.worlds.wards import BINARY, run, wards

SITES = wards(2500, 1500, 1000)
RICH = BINARY | {"secondary_outcomes": ["sprain"], "subgroups": {"risky": "risk > 0"}}


def rounds_of(study, limits=None):
    """Each round's request and summaries, and the estimate."""
    rounds = []

    def noting(ask, sites, *others):
        replies = list(map(ask, sites, *others))
        rounds.append(
            (Message.decode(ask.args[0]), dict(zip(sites, map(Message.decode, replies), strict=True)))
        )
        return replies

    estimate = run(SITES, {"mapper": noting, "limits": limits}, **study).estimate
    return rounds, estimate


def every_answer(rounds):
    sections = (section for each in rounds for section in answered(*each))
    return sorted((asked.encode(), site, its[site].encode()) for asked, its in sections for site in its)


@pytest.fixture(scope="module")
def rich():
    return rounds_of(RICH)


@pytest.fixture(scope="module")
def shared(rich):
    """The round with most sections, and one site's summary."""
    request, summaries = max(rich[0], key=lambda each: len(sections_of(each[0])))
    return request, summaries["site_0"]


@pytest.mark.parametrize("seals", [True, False])
def test_sharing_rounds_changes_no_byte_of_any_answer_and_halves_their_number(seals, monkeypatch):
    together, estimate = rounds_of(RICH, Limits(seals=seals))
    monkeypatch.setattr(fitting, "_MOST_SHARING_COLUMNS", 0)
    in_turn, same = rounds_of(RICH, Limits(seals=seals))
    assert every_answer(together) == every_answer(in_turn) and estimate.digest() == same.digest()
    assert len(together) <= 0.6 * len(in_turn)


def test_further_outcomes_and_subgroups_leave_the_main_fits_answers_as_they_were(rich):
    def of_main_fit(rounds):
        sections = [section for each in rounds for section in answered(*each)]
        return [
            (essence(asked), its["site_0"].encode())
            for asked, its in sections
            if "learner" in asked.meta
            and header_of(asked).step == "learn"
            and not header_of(asked).indicators
        ]

    assert len(of_main_fit(rich[0])) > 5
    assert of_main_fit(rich[0]) == of_main_fit(rounds_of(BINARY | {"secondary_outcomes": ["sprain"]})[0])


def test_a_site_sends_only_the_sections_that_it_is_asked(shared):
    request, summary = shared
    first, *others = sections_of(request)
    fewer = joined_request([Section(first.request, ("site_1",)), *others])
    its_own = joined({place: section_in(summary, place) for place in range(1, 1 + len(others))})
    check_summary(fewer, "site_0", its_own)
    assert summary_bytes(fewer, "site_0") == len(its_own.encode()) < most_summary_bytes(fewer, "site_0")
    assert essence(fewer) is None or essence(fewer) != essence(request)
    for asked, sent in [
        (fewer, summary),
        (request, its_own),
        (request, summary | Message({}, {"9/x": np.ones(1)})),
    ]:
        with pytest.raises(BadSummary):
            check_summary(asked, "site_0", sent)


def test_each_section_has_seeds_of_its_own_that_open_for_no_other(shared):
    request, summary = shared
    holder, labels, scope = (
        Addressee(new_key()),
        labels_of(request, "site_0", summary),
        Scope("s", "r", "", 3),
    )
    envelope = address_sections(scope, labels, "", {0: holder.public})[holder.public]
    seeds = [
        holder.seeds(replace(scope, section=place), label, envelope)[0] for place, label in labels.items()
    ]
    assert len(set(seeds)) == len(labels) > 2
    for place in (1, MOST_SECTIONS):
        with pytest.raises(BadEnvelope):
            holder.seeds(replace(scope, section=place), labels[0], envelope)


def test_a_section_cannot_ask_another_question_or_another_kind_of_round(shared):
    request, _ = shared
    first, *others = request.meta["sections"]
    smuggled = {
        "question": request.meta["question"] | {"cohort": "age = 77"},
        "dry_run": True,
        "step": "score",
    }
    forged = Message(
        {**request.meta, "sections": [first | {"models": first["models"] | smuggled}, *others]},
        request.arrays,
    )
    assert sections_of(forged)[0].request.encode() == sections_of(request)[0].request.encode()
    for change in [{"sections": [first | {"step": "score"}]}, {"step": "score"}, {"sections": [first] * 5}]:
        with pytest.raises(ValidationError):
            header_of(Message({**request.meta, **change}, request.arrays))
