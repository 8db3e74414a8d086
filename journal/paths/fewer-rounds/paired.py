# ruff: noqa: F401
"""Rounds, bytes and errors of whole studies, one line a draw: paired.py LABEL WORLD:FIRST:DRAWS..."""

import json
import os
import pickle
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.accuracy import product
from benchmarks.accuracy.omop import __main__ as omop
from benchmarks.accuracy.plasmode import comparison, worlds
from benchmarks.accuracy.trial import Trial
from fedeffect.disclosure.sealing import shares
from fedeffect.exact.message import Message
from fedeffect.local import inprocess
from fedeffect.messages.request import header_of

HERE = Path(__file__).parent
DATA = Path("public-data")  # the folder that holds the public data sets
ROUNDS, ORACLES, KEPT = [], [], {}
VARIANTS = json.loads(os.environ.get("VARIANTS", '{"": {}}'))


def name_of(request):
    if "sections" in request.meta:
        from fedeffect.messages.sections import sections_of

        return "+".join(name_of(each.request) for each in sections_of(request))
    for key in ("sparse", "further_fit", "learner"):
        if key in request.meta:
            return f"{key[0]}.{request.meta[key]['stage']}"
    return request.meta["step"]


def recording(ask, sites, *arguments):
    start, request = time.process_time(), Message.decode(ask.args[0])
    replies = KEPT.get(ask.args[0]) or KEPT.setdefault(ask.args[0], list(map(ask, sites, *arguments)))
    sent = [len(each) for each in replies if isinstance(each, bytes)]
    ROUNDS.append(
        [name_of(request), len(ask.args[0]), max(sent, default=0), sum(sent), time.process_time() - start]
    )
    return replies


def quiet(self, hand, steps, usual=shares._Holding._noise):
    """Without Score's own noise, variants that share the earlier rounds differ only by their change."""
    return usual(self, hand, steps) * (ROUNDS[-1][0] != "score")


if os.environ.get("QUIET"):
    shares._Holding._noise = quiet


def run_study(*arguments, **options):
    return inprocess.run_study(*arguments, **options | {"mapper": recording})


def scored(sums, interval, usual=product._scored):
    ORACLES.append(sums.oracle)
    return usual(sums, interval)


product._scored = scored
product.run_study = omop.run_study = comparison.run_study = run_study


def pooled(draw, path, usual=omop.pooled):
    if not path.exists():
        path.write_bytes(pickle.dumps(usual(draw)))
    return pickle.loads(path.read_bytes())


def each_variant(job):
    KEPT.clear()
    lines = {}
    for name, changes in VARIANTS.items():
        for path, value in changes.items():
            module, _, constant = f"fedeffect.learner.planning.{path}".rpartition(".")
            setattr(sys.modules[module], constant, value)
        lines[name] = one(job)
    return lines


def one(job):
    world, seed = job
    ROUNDS.clear()
    kind, _, name = world.partition("/")
    if kind in ("omop", "omop-on"):
        omop.pooled = lambda draw: pooled(draw, HERE / "cache" / f"{kind}-{name}-{seed}.pickle")
        lines = omop.one_draw(name, kind == "omop-on", HERE / "cache", seed).dropna()
        lines = lines[lines.figure.isin(["difference", "hazard_ratio"])]
        rows = [
            [
                f"{each.part} {each.figure}",
                each.truth,
                each.pooled,
                each.pooled_error,
                each.estimate,
                each.low,
                each.high,
            ]
            for each in lines.itertuples()
        ]
    elif kind == "plasmode":
        its = worlds.world(name, DATA)
        outcome, truth = its.draw(seed)
        effect = comparison.federated(its, outcome, seed).estimate.effect
        rows = [["main", truth, truth, 0.0, effect.estimate, effect.low, effect.high]]
    else:
        trial, ORACLES[:] = Trial(kind, float(name or 1), seed), []
        found = product.measure(trial, map)
        oracle = trial.ordinary.oracle()[1] if trial.ordinary else ORACLES[0]
        scored = [("main", found.headline), *(("subgroup", each) for each in found.subgroups.values())]
        rows = [
            [
                part,
                each.truth,
                oracle if part == "main" else each.truth,
                each.oracle_error,
                each.interval.estimate,
                each.interval.low,
                each.interval.high,
            ]
            for part, each in scored
            if each.interval
        ]
    return json.dumps({"world": world, "seed": seed, "rounds": ROUNDS, "rows": rows})


if __name__ == "__main__":
    label, workers, *wanted = sys.argv[1:]
    specs = [each.split(":") for each in wanted]
    jobs = [(world, int(first) + at) for at in range(99) for world, first, draws in specs if at < int(draws)]
    with ProcessPoolExecutor(int(workers)) as pool:
        for lines in pool.map(each_variant, jobs):
            for name, line in lines.items():
                with (HERE / "out" / f"{label}{name}.jsonl").open("a") as out:
                    print(line, file=out)
