# Runs at commit a52c61a.
"""Other ways to fit the nuisance models, judged by the bias that each leaves against the true models.

    python journal/paths/nuisance_variants.py WORLD SCALE [VARIANT ...]

SCALE 1 is Meridian's 60M rows. No site is fitted on more than FIT_ROWS, so only that many are made, and
each site's bias is weighted by its full size. All variants share one map.
"""

import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from unittest.mock import patch

import numpy as np

from fedeffect import synth
from fedeffect.estimation.messages.nuisance import regressions
from fedeffect.estimation.messages.nuisance.design import Design
from fedeffect.estimation.messages.nuisance.plan import FIT_ROWS
from fedeffect.estimation.messages.protocol import Limits
from fedeffect.estimation.messages.request import header_of
from fedeffect.estimation.planning.fit_cohort import first_step, next_step
from fedeffect.estimation.planning.nuisance import rounds, sizing
from fedeffect.estimation.planning.nuisance.rounds import NuisanceRound
from fedeffect.estimation.site import answers
from fedeffect.estimation.site.cohort import encoded, selection
from fedeffect.estimation.site.nuisance import correction, map_and_fit, newton
from fedeffect.estimation.site.nuisance import map_and_fit as site_map_and_fit
from fedeffect.estimation.site.nuisance.rows import ModelRows
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from fedeffect.synth.scenarios import MERIDIAN, SCENARIOS


def no_steps(*arguments, **options):
    return newton.fit(*arguments, **options | {"steps": 0})


def first_order(*arguments, **options):
    """Curvature, which the allowance needs, but no change to the shared coefficients."""
    start = arguments[3]
    return replace(newton.fit(*arguments, **options | {"steps": 1}), coefficients=start)


# Each variant: its rounds of scores, and what it changes.
VARIANTS = {
    "chosen": (1, []),
    "full curvature": (1, [(newton, "_ROWS_PER_FEATURE", 10**6)]),
    "curvature from all sites": (1, [(sizing, "_CURVATURE_BYTES", 10**10)]),
    "no round of scores": (0, []),
    "three rounds of scores": (3, []),
    "no fit before curvature, one round": (1, [(map_and_fit, "fit", no_steps)]),
    "no fit before curvature, four rounds": (4, [(map_and_fit, "fit", no_steps)]),
    "no correction, three rounds": (3, [(correction, "fit", first_order)]),
    "no pooling": (0, [(sizing, "pooled_width", lambda *_: 0), (rounds, "_HOPEFUL_WIDTH", 0)]),
}
SITES, WORK = {}, []


class Site:
    workspace = Workspace(Path())

    def __init__(self, rows, truth):
        self.all_rows, self.truth, self.rows = rows, truth, len(rows.lots)

    def read(self, start, stop):
        return ModelRows(*(part[..., start:stop] for part in vars(self.all_rows).values()))


def table_of(world, name):
    patients = synth.sample(world, name)
    columns = {column: patients.table[column].to_numpy() for column in patients.table.column_names}
    truth = patients.rows.control, patients.rows.treated, patients.rows.propensity
    return MemoryTable.of(columns | {f"truth{at}": values for at, values in enumerate(truth)})


def profile(world, request, name):
    with tempfile.TemporaryDirectory() as folder:
        return answers.answer(request, name, table_of(world, name), Limits(), Workspace(Path(folder)))


def encode(world, header, name):
    table, question, outcome = table_of(world, name), header.question, header.encoding.outcome
    kept = selection.select(question, table, 0, table.rows).kept
    truth = np.array([table.read(f"truth{at}", 0, table.rows)[kept] for at in range(3)])
    truth[:2] = (truth[:2] - outcome.centre) / outcome.scale
    with (
        tempfile.TemporaryDirectory() as folder,
        encoded.encoded_cohort(header, table, Limits(), Workspace(Path(folder))) as cohort,
    ):
        return Site(cohort.read(0, cohort.rows), truth)


def answer(request, name):
    start = time.process_time()
    return site_map_and_fit.answer(request, name, SITES[name], Limits()).summary, time.process_time() - start


def judge(request, name):
    site, start = SITES[name], time.process_time()
    predictor, (*means, propensity) = correction.correct(request, site), site.truth
    seconds, fitted = time.process_time() - start, predictor.predict(site.all_rows).means
    chances = np.array([1 - fitted["treatment"], fitted["treatment"]]).clip(5e-4, 1)
    errors, arm = means - fitted["outcome"], np.array([~site.all_rows.treated, site.all_rows.treated])
    weighted = fitted["outcome"] + arm * (site.all_rows.labels[1] - fitted["outcome"]) / chances
    bias = (propensity - chances[1]) * (errors / chances).sum(axis=0)
    return bias.mean(), np.var(weighted[1] - weighted[0]), np.mean(errors**2), seconds


def spread(work, names):
    """Workers inherit the work and the sites' rows by forking."""
    WORK[:] = [work]
    with ProcessPoolExecutor(8, get_context("fork")) as pool:
        return dict(zip(names, pool.map(do_work, names), strict=True))


def do_work(name):
    return WORK[0](name)


def ask(step):
    replies = spread(partial(answer, step.request), step.asked)
    return {name: summary for name, (summary, _) in replies.items()}, sum(t for _, t in replies.values())


def pooled(step, repeats):
    """The Score request after so many rounds of scores, with the seconds and bytes that the sites spent."""
    seconds = sent = done = 0
    while isinstance(step, NuisanceRound):
        scoring = Design.of(step.request).task == "gradient"
        replies, spent = ask(step) if repeats or not scoring else ({}, 0)
        seconds, sent = seconds + spent, sent + sum(len(reply.encode()) for reply in replies.values())
        after, done = rounds.advance(step.request, step.memo, replies), done + scoring
        again = scoring and done < repeats
        if again:
            design = Design.of(after.message)
            design = replace(design, task="gradient", candidates=design.candidates[:1])
        step = replace(step, request=design.message()) if again else after
    return step.message, seconds, sent


def main(name, scale, *variants):
    world = replace(SCENARIOS[name], sizes=MERIDIAN).world(float(scale))
    sizes = {site.name: site.rows for site in world.sites}
    world = replace(world, sites=tuple(replace(s, rows=min(s.rows, FIT_ROWS)) for s in world.sites))
    first = first_step(parse_study(world.study.document()).question())
    profiles = spread(partial(profile, world, first.request), sizes)
    header = header_of(next_step(first, {n: draft.summary for n, draft in profiles.items()}).request)
    SITES.update(spread(partial(encode, world, header), sizes))
    search = rounds.begin(regressions.problem(header.question, header.encoding), sizes)
    proposals, weights = ask(search)[0], np.array(list(sizes.values()))
    print("| Variant | Bias, SE | SE x 1e4 | Outcome error | Small sites' | Fit, s | MB | Correction, s |")
    for variant in variants or VARIANTS:
        repeats, changes = VARIANTS[variant]
        patches = [patch.object(*change) for change in changes]
        for change in patches:
            change.start()
        request, seconds, sent = pooled(rounds.advance(search.request, search.memo, proposals), repeats)
        results = np.array(list(spread(partial(judge, request), sizes).values()))
        patch.stopall()
        bias, variance, error, _ = np.average(results, axis=0, weights=weights)
        se, small = np.sqrt(variance / weights.sum()), np.sqrt(results[-len(sizes) // 3 :, 2].mean())
        cells = f"{bias / se:.2f} | {se * 1e4:.2f} | {np.sqrt(error):.4f} | {small:.4f} | {seconds:.0f}"
        print(f"| {variant} | {cells} | {sent / 1e6:.1f} | {results[:, 3].sum():.0f} |", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
