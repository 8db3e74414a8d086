"""Checks that a site sits out for its privacy budget only where a site with no faults might."""

import math
import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from tempfile import TemporaryDirectory

import pyarrow.parquet as pq

from benchmarks.promises.estimates import COUNT_NOISE, SIGMAS, Counts
from benchmarks.promises.questions import document_of, questions
from benchmarks.promises.record import Posed, Record, Seen
from fedeffect import synth
from fedeffect.data.sources.source import Source
from fedeffect.disclosure.cost import DRY_RUN, expected_cost
from fedeffect.site.access.budget import Budget, Check
from fedeffect.site.access.policy import Approval, Policy
from fedeffect.site.access.verdict import Verdict
from fedeffect.site.database import Database
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.study.model import Question
from fedeffect.study.parse import parse_study
from fedeffect.wire.decisions import SITS_OUT

_NAMED = re.compile(r"([\w-]+(?:, [\w-]+)*): " + re.escape(SITS_OUT))
_ANYONE = "anyone"


def sitting_out(record: Record, seen: Seen) -> set[str]:
    """By an estimate, a dry run's counts, or the reason for which the study failed."""
    entries = record.contents[seen.content].sites if seen.content else seen.counts or ()
    named = {name for names in _NAMED.findall(seen.reason or "") for name in names.split(", ")}
    return named | {each.site for each in entries if each.reason == SITS_OUT}


def sits_out_only_for_cause(record: Record, truth: list[Counts]) -> Iterator[str]:
    """A new budget is given a clean table, and each question that the site may have answered by then, once.

    They count as one analyst's, at the dearest cost, so no site without faults could have spent more. If that
    budget answers the study as usual, a fault has charged the site for what it never told.
    """
    sightings, sent = record.sightings(), record.first_sent()
    posed = {study: record.posed[each[0][1].title] for study, each in sightings.items()}
    first_seen: dict[str, dict[str, float]] = {}
    for study, each in sightings.items():
        for call, seen in each:
            for site in sitting_out(record, seen):
                times = first_seen.setdefault(site, {})
                times[study] = min(times.get(study, call.end), call.end)

    @cache
    def question_of(asked: Posed) -> Question:
        return parse_study(document_of(questions(truth[0].world), asked)).question()

    for site, times in first_seen.items():
        answered = sorted((sent[posed[s].title], s) for s in posed if record.sent[site, s] and s not in times)
        if truth[0].world is None:
            yield f"{site} sat out of {sorted(times)}, with nothing to show that it had spent its budget"
            continue
        with TemporaryDirectory() as folder:
            pq.write_table(synth.sample(truth[0].world, site).table, file := Path(folder, "table.parquet"))
            policy = Policy(approval=Approval(budget=record.budgets.get(site, Approval().budget)))
            check = Check(Snapshots(Path(folder), Source(path=str(file))).current(), policy)
            budget = Budget(Database(Path(":memory:")))
            for study in sorted(times, key=times.__getitem__):
                while answered and answered[0][0] < times[study]:
                    question = question_of(asked := posed[answered.pop(0)[1]].bare())
                    cost = DRY_RUN if asked.dry_run else expected_cost(question)
                    budget.charge(repr(asked), _ANYONE, question, cost, policy)
                question = question_of(asked := posed[study].bare())
                if budget.verdict(study, _ANYONE, question, check, asked.dry_run) == Verdict("answer"):
                    yield f"{study}: {site} sat out, though a budget that had met no fault would answer"


def is_short_by_sitting_out(record: Record, seen: Seen, truth: Counts) -> bool:
    """Whether it failed for a rule that is broken without those sites, if each counts as its whole table."""
    if seen.state != "failed" or not (out := sitting_out(record, seen)) or truth.world is None:
        return False
    rule = record.posed[seen.title].coverage or {}
    others = [rows for name, rows in truth.cohort.items() if name not in out and rows]
    tables = sum(site.rows for site in truth.world.sites if site.name in out)
    noise = SIGMAS * COUNT_NOISE * math.sqrt(len(others))
    return (
        not out.isdisjoint(rule.get("required", ()))
        or len(others) < rule.get("min_site_share", 0) * (len(others) + len(out))
        or sum(others) - noise < rule.get("min_patient_share", 0.8) * (sum(others) + tables)
    )
