"""python -m journal.paths.network_on_and_off SCALE SEED WORLD...: a study with the network, and without."""

import json
import sys
import tempfile
import time
from functools import reduce
from operator import or_
from pathlib import Path
from unittest.mock import patch

from benchmarks.accuracy import product
from benchmarks.accuracy.trial import Trial
from fedeffect.learner.planning import neural_averaging
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study


def compare(trial: Trial) -> dict:
    world, started, start = trial.world, [], neural_averaging.start

    def noted(*arguments):
        started.append(start(*arguments))
        return started[-1]

    found = {"world": trial.name, "scale": trial.scale, "seed": trial.seed}
    with tempfile.TemporaryDirectory() as scratch:
        names = [site.name for site in world.sites]
        tables, truths = zip(*(product._on_disk(trial, Path(scratch), name) for name in names), strict=True)
        question = parse_study(world.study.document()).question()
        for side, starter in {"on": noted, "off": lambda *_: None}.items():
            began = time.process_time()
            with patch.object(neural_averaging, "start", starter):
                run = run_study(question, dict(zip(names, tables, strict=True)))
            scored = product.score(world, run, reduce(or_, truths), 0).headline
            error, seconds = scored.error / scored.oracle_error, time.process_time() - began
            found[side] = round(error, 2), round(scored.width, 2), scored.covers, round(seconds, 1)
            if not any(started):
                break
    return found


if __name__ == "__main__":
    for name in sys.argv[3:]:
        print(json.dumps(compare(Trial(name, float(sys.argv[1]), int(sys.argv[2])))), flush=True)
