"""The recorder and checker on real processes, with sites impaired throughout."""

from benchmarks.promises import estimates, nemesis, run, verdict
from benchmarks.promises.record import Record, read_lines

FAULTS = ("pause", "kill", "old-disk", "empty-disk", "shrink")


async def test_every_promise_holds_through_kills_pauses_and_bad_disks(tmp_path):
    trial = nemesis.Trial(FAULTS, scale=0.03, encore=("kill", "pause"))
    fleet = await nemesis.torment(tmp_path, trial, run.Settings(submitters=2, auditors=3))
    record = Record.of(read_lines(tmp_path))
    found = verdict.violations(record, estimates.Counts.of_each_question(fleet.world))
    assert {name: sentences for name, sentences in found.items() if sentences} == {}
    compared = {len(each.sites(*estimates.CONTRIBUTED)) for each in estimates.struck_twins(record)}
    assert compared >= {1, len(fleet.world.sites)}
