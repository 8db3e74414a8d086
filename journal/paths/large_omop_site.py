# Runs at commit b40cfcde, and at later ones with their own caps.
# ruff: noqa: E501
"""One OMOP site, 80 outcomes. Arguments: folder, patients, seed, then caps as SPARSE:DENSE, or `-` for the code's own."""

import json
import resource
import shutil
import sys
import time
from dataclasses import asdict
from pathlib import Path

import numpy as np

from benchmarks.accuracy.omop.worlds import _stored, compiled
from benchmarks.speed.omop import world
from benchmarks.speed.omop.site import QUESTION
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from fedeffect.synth import omop

if __name__ == "__main__":
    patients, seed = int(sys.argv[2]), int(sys.argv[3])
    folder = Path(sys.argv[1], f"{patients}-{seed}")
    if not (folder / "truth.json").exists():
        network = omop.make_network([patients], seed, share=1.0, events=280)
        world.write(network, network.sites, folder / "tables")
        truth = world.truths(network, [QUESTION])[QUESTION]
        compiled(QUESTION.document(), folder / "tables", folder / "cohorts")
        (folder / "truth.json").write_text(
            json.dumps({n: asdict(truth.effect(n)) for n in QUESTION.outcomes})
        )
        shutil.rmtree(folder / "tables")
    truth = json.loads((folder / "truth.json").read_text())
    for caps in sys.argv[4:]:
        if caps != "-":
            sparse, dense = map(int, caps.split(":"))
            per_root = 10**6 if dense > 400_000 else 500 * (dense / 400_000) ** 0.5
            sys.modules["fedeffect.messages.learner.plan"]._ROWS_PER_ROOT = per_root
            for name, module in list(sys.modules.items()):
                if name.startswith("fedeffect.learner") and hasattr(module, "SITE_ROWS"):
                    module.SITE_ROWS = sparse if "sparse" in name else dense
        began = time.process_time()
        found = run_study(
            parse_study(QUESTION.document()).question(), _stored(folder / "cohorts"), threads=3
        ).estimate
        both = {n: (e.effect, e.hazard_ratio) for n, e in found.secondary_outcomes.items()}
        both[QUESTION.outcome] = found.effect, found.estimands.hazard_ratio
        line = f"{found.rows} rows, seed {seed}, caps {caps}:"
        for at, figure in enumerate(("difference", "hazard_ratio")):
            pairs = [(e[at], truth[n][figure]) for n, e in both.items() if e[at]]
            z = np.array([(e.estimate - t) * 3.92 / (e.high - e.low) for e, t in pairs])
            width = np.exp(np.mean([np.log(e.high - e.low) for e, _ in pairs]))
            line += f" {figure} {sum(e.low <= t <= e.high for e, t in pairs)}/{len(pairs)}, z {z.mean():+.2f} sd {z.std():.2f}, width {width:.4g};"
        peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        print(line, f"{time.process_time() - began:.0f} core-s, {peak} MiB", flush=True)
