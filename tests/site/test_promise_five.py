"""Nothing leaves a site except summaries whose size does not grow with its rows, as seen from the wire."""

import re
import struct

import numpy as np
import pytest

from fedeffect.planning.planner import first_step
from tests.site.harness import Hospital, patients, question

TEXT, NUMBER, IDENTIFIER = "zq-planted-marker", 987654.3125, 777_000_111_222
MARKERS = (
    TEXT.encode(),
    b"987654",
    str(IDENTIFIER).encode(),
    struct.pack("<d", NUMBER),
    struct.pack("<f", NUMBER),
    struct.pack("<q", IDENTIFIER),
)
STUDY = question(modifiers=("age",), subgroups={"old": "age >= 70", "marked": "lab > 1000"})
BULK_RECORD_BYTES = 1500
"""Smaller TLS records hold handshakes, polls and pings, whose number depends on timing alone."""

LEAKS = """
import dataclasses, numpy as np, fedeffect.site.answers as e
real = e.answer
def answer(request, site, table, limits, workspace):
    draft, lab = real(request, site, table, limits, workspace), table.read("lab", 0, table.rows)
    {leak}
    return draft
e.answer = answer
"""
GROWING_SUMMARY = LEAKS.format(leak="draft.summary.arrays['rows_of'] = np.zeros(table.rows, np.int8)")
VALUE_IN_A_FAULT = LEAKS.format(leak="raise KeyError(lab.max())")
VALUE_IN_A_REASON = LEAKS.format(leak="raise e.NotEstimable(f'The lab is {lab.max()}.')")
NO_SHAPE_CHECK = "import fedeffect.site.release.gate as g; g.Gate._wrong_shape = lambda *_: None"
NO_REASON_CHECK = (
    "import fedeffect.site.release.gate as g; g._safe_reason = lambda refusal, *_: refusal.reason"
)


def marked_patients(rows):
    """Three patients have a marker in a covariate of each kind; every one has it in an unused column."""
    columns = patients(rows)
    columns["ward"][:3], columns["lab"][:3], columns["patient_id"][0] = TEXT, NUMBER, IDENTIFIER
    return columns | {"name": [f"{TEXT}-{n}" for n in range(rows)], "remark": np.full(rows, TEXT)}


async def capture(folder, rows, steps=None, prelude=""):
    """The site's traffic for these steps, or else for a whole study, whose steps are then returned too."""
    async with Hospital(folder / str(rows)) as site:
        site.replace_table(marked_patients(rows))
        site.start(prelude)
        if steps is None:
            steps = [step for step, call in await site.script.run("first", STUDY) if call]
            site.kill()
            return steps
        for round, step in enumerate(steps):
            await site.script.ask("study", step, round)
        return site


def check_promise_five(small, large):
    """Given two sites' traffic for the same requests, at very different numbers of rows."""
    for site in (small, large):
        seen = b"".join([*(call.head + call.body for call in site.script.calls), site.events.encode()])
        assert not [marker for marker in MARKERS if marker in seen], "a planted value left the site"
    assert sizes(small) == sizes(large), "the traffic grew with the rows"


def sizes(site):
    calls = site.script.sent("register", "summary", "refuse")
    without_port = {(c.route, len(re.sub(rb"127.0.0.1:\d+", b"", c.head)), len(c.body)) for c in calls}
    return without_port, {len(r) for r in site.records if r[0] == 23 and len(r) > BULK_RECORD_BYTES}


async def test_traffic_is_the_same_size_at_ten_times_the_rows_and_holds_no_marker(tmp_path):
    steps = await capture(tmp_path / "plan", 6000)
    small, large = [await capture(tmp_path, rows, steps) for rows in (6000, 60_000)]
    assert {step.name for step in steps} == {"profile", "learn", "census", "score"}
    assert len(small.script.sent("summary")) >= len(steps)
    assert sizes(small)[1]
    check_promise_five(small, large)


@pytest.mark.parametrize(
    ("leak", "mutant", "finding"),
    [(GROWING_SUMMARY, NO_SHAPE_CHECK, "grew"), (VALUE_IN_A_REASON, NO_REASON_CHECK, "planted")],
    ids=["shape", "reason"],
)
async def test_the_gate_stops_a_leak_and_the_checker_sees_it_without_the_gate(
    tmp_path, leak, mutant, finding
):
    async def both(name, prelude):
        return [await capture(tmp_path / name, rows, [first_step(STUDY)], prelude) for rows in (600, 6000)]

    check_promise_five(*await both("gate", leak))
    with pytest.raises(AssertionError, match=finding):
        check_promise_five(*await both("mutant", leak + mutant))


async def test_a_fault_is_reported_without_its_text(tmp_path):
    site = await capture(tmp_path, 600, [first_step(STUDY)], VALUE_IN_A_FAULT)
    assert "unexpected fault" in site.script.sent("refuse")[0].refusal.reason
    assert "KeyError" in site.events
    check_promise_five(site, site)
