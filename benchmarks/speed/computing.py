"""python -m benchmarks.speed.computing FOLDER: what coordinators compute for a study of 1,000 sites.

The first run keeps every site's exact answers in the folder, which takes some minutes. Each run then seals
them, opens them as coordinators do, plans and combines. It prints the core-seconds and bytes of all rounds.
"""

import pickle
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import cache, partial
from itertools import count
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace

import click
import msgspec

from benchmarks.accuracy.product import memory_table
from fedeffect.cohort.workspace import Workspace
from fedeffect.combining.estimate.types import Estimate
from fedeffect.coordinator.compute import jobs
from fedeffect.coordinator.compute.interface import Extent
from fedeffect.disclosure.outgoing import outgoing
from fedeffect.disclosure.sealing.batches import partition
from fedeffect.disclosure.sealing.envelopes import Addressee, Scope, address_sections, new_key
from fedeffect.disclosure.sealing.opening import Opening
from fedeffect.disclosure.sealing.shares import give
from fedeffect.disclosure.sealing.totals import OpenedBatch, packed, totals_of
from fedeffect.exact.message import Message, sha256
from fedeffect.local.inprocess import _opened, standing_of
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.sections import joined, sections_of
from fedeffect.messages.summaries import has_sums, labels_of, sealed_layout
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.planning.planner import first_step, next_step
from fedeffect.site.answers import answer
from fedeffect.study.parse import parse_study
from fedeffect.synth import make_world, sample, truths

LIMITS = Limits()
SCOPE = Scope("study", "request")
TABLES = {}
"""Forked workers inherit them."""

decoded = cache(Message.decode)


def draft_of(request, site):
    with TemporaryDirectory() as folder:
        try:
            return answer(decoded(request), site, TABLES[site], LIMITS, Workspace(Path(folder)))
        except NotEstimable:
            return None


def registered(question, site):
    return standing_of(TABLES[site], question, LIMITS, Workspace(Path()))


def record(world, folder, workers):
    question = parse_study(world.study.document()).question()
    TABLES.update((site.name, memory_table(sample(world, site.name).table)) for site in world.sites)
    with ProcessPoolExecutor(workers, get_context("fork")) as pool:
        standing = dict(zip(TABLES, pool.map(partial(registered, question), TABLES), strict=True))
        step = first_step(question, RegisteredSites(standing))
        for number in count():
            sites = step.asked or list(TABLES)
            request = step.request.encode()
            replies = zip(sites, pool.map(partial(draft_of, request), sites, chunksize=5), strict=True)
            drafts = {site: draft for site, draft in replies if draft}
            round = SimpleNamespace(step=step.name, asked=step.asked, final=step.final)
            (folder / f"{number:02}.round").write_bytes(
                pickle.dumps((round, request, step.memo.encode(), drafts))
            )
            if step.final:
                return
            asked = decoded(request)
            summaries = {site: outgoing(asked, site, draft, LIMITS).summary for site, draft in drafts.items()}
            opening = _opened(asked, summaries, LIMITS)
            step = next_step(replace(step, totals=totals_of(asked, summaries, opening)), summaries)


class Replay:
    def __init__(self, coordinators, scratch):
        self.seconds = Counter()
        self.bytes = Counter()
        self._holders = {seat: Addressee(new_key()) for seat in range(coordinators)}
        self._keys = {seat: holder.public for seat, holder in self._holders.items()}
        self._scratch = scratch

    @contextmanager
    def _timing(self, name):
        began = time.process_time()
        yield
        self.seconds[name] += time.process_time() - began

    def _stored(self, content):
        path = self._scratch / sha256(content)
        path.write_bytes(content)
        return path

    def round(self, round, request, memo, drafts):
        asked = Message.decode(request)
        with self._timing("Sites: noise and masks"):
            summaries = {site: outgoing(asked, site, draft, LIMITS).summary for site, draft in drafts.items()}
        files = {site: self._stored(summary.encode()) for site, summary in summaries.items()}
        paths = {site: Extent(path, path.name) for site, path in files.items()}
        self.bytes["Summaries"] += sum(path.stat().st_size for path in files.values())
        request = self._stored(request)
        opening = self._stored(self._open(asked, request, summaries, paths)) if has_sums(asked) else None
        if not round.final:
            with self._timing("Adding up and planning"):
                return jobs.following(request, paths, opening, self._stored(memo), round)
        with self._timing("Combining"):
            estimate = jobs.estimate(request, paths, opening, ())
        self.bytes["The last opening"] = opening.stat().st_size
        self.bytes["The estimate"] = len(estimate)
        return Estimate.decode(estimate)

    def _open(self, asked, request, summaries, paths):
        with self._timing("Sites: envelopes"):
            envelopes = {
                site: address_sections(SCOPE, labels_of(asked, site, each), LIMITS.secret, self._keys)
                for site, each in summaries.items()
            }
        self.bytes["Envelopes"] += len(msgspec.msgpack.encode(list(envelopes.values())))
        with self._timing("Labels and groups"):
            sections = jobs.sealed_sites(request, paths)
        with self._timing("Opening"):
            opened = {each.section: self._open_section(asked, each, envelopes) for each in sections}
        return joined(opened).encode()

    def _open_section(self, asked, sealed, envelopes):
        layout = sealed_layout(sections_of(asked)[sealed.section].request)
        scope = msgspec.structs.replace(SCOPE, section=sealed.section)
        batches = partition((), sealed.labels, sealed.groups)
        opening = Opening(scope, batches, sealed.labels, envelopes, self._keys, layout.words)
        while wanted := opening.wanted():
            for seat, each in wanted.items():
                shares = give(layout, batches, each, self._holders[seat])
                opening.hear(seat, each, shares)
                self.bytes["Calls for shares"] += bool(seat) * len(msgspec.msgpack.encode((each, shares)))
        return packed(OpenedBatch(batch.sites, 0, share) for batch, share in opening.shares().items())


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--scenario", default="thousand")
@click.option("--scale", default=0.01)
@click.option("--coordinators", default=3)
@click.option("--workers", default=4)
def main(folder, scenario, scale, coordinators, workers):
    world = make_world(scenario, scale)
    if not folder.exists():
        folder.mkdir(parents=True)
        (folder / "truth").write_text(f"{truths(world, [world.study])[0].effect:.4f}")
        record(world, folder, workers)
    jobs.tune_collector()
    with TemporaryDirectory() as scratch:
        replay = Replay(coordinators, Path(scratch))
        rounds = sorted(folder.glob("*.round"))
        for path in rounds:
            estimate = replay.round(*pickle.loads(path.read_bytes()))
    print(f"{len(rounds)} rounds gave {estimate.effect}. The truth is {(folder / 'truth').read_text()}.")
    for name, seconds in replay.seconds.items():
        print(f"| {name} | {seconds:.2f} core-s |")
    for name, size in replay.bytes.items():
        print(f"| {name} | {size / 1e6:.2f} MB |")


if __name__ == "__main__":
    main()
