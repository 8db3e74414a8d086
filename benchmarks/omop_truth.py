"""Runs `fedeffect run` on the synthetic OMOP network, and compares each figure with the truth.

python benchmarks/omop_truth.py RESULTS --seeds 1 2 3    # runs each study file, and keeps the figures
python benchmarks/omop_truth.py RESULTS                  # sums up all that RESULTS holds
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import pandas as pd

from fedeffect.synth import omop

PAIR = ("alfazide", "bravozide")
SHAPES = {
    "8": lambda seed: omop.SCENARIOS["omop"].network(seed=seed),
    "40": lambda seed: omop.make_network(omop.uneven_sizes(40, 88_500), seed, treatments=PAIR),
    "200": lambda seed: omop.make_network([442] * 200, seed, treatments=PAIR),
}


def figures(result, truth):
    """Each interval of a result, as its kind, its name, itself and its truth."""
    yield "difference", "", result["effect"], truth.effect().difference
    yield "hazard ratio", "", result["estimands"]["hazard_ratio"], truth.effect().hazard_ratio
    for arm in ("treated", "control"):
        yield f"{arm} risk", "", result["arms"][arm]["outcome"], getattr(truth.effect(), arm)
    for name, interval in result["subgroups"].items():
        yield "subgroup", name, interval, truth.effect(subgroup=name).difference
    for name in truth.question.secondary_outcomes:
        found = result["secondary_outcomes"][name]
        yield "secondary difference", name, found["effect"], truth.effect(name).difference
        yield "secondary ratio", name, found["hazard_ratio"], truth.effect(name).hazard_ratio
    for name in truth.question.negative_controls:
        yield "negative control", name, result["negative_controls"][name], 0.0


def run(folder, study, truth):
    command = [sys.executable, "-m", "fedeffect", "run", folder / f"{study}.toml", "--sites", folder]
    done = subprocess.run([*command, "--replicas", "3", "--json"], capture_output=True, text=True)
    if done.returncode:
        print(f"{study} failed: {done.stderr[-600:]}")
        return [{"kind": "failed study", "truth": 0.0}]
    result = json.loads(done.stdout)
    sites = [site["site"] for site in result["sites"] if site["status"] in ("included", "discordant")]
    truth = truth.over(sites)
    print(
        f"{study}: {len(sites)} sites, {result['rows']} of {truth.effect().rows} rows.", *result["warnings"]
    )
    return [
        {"kind": kind, "name": name, "truth": value}
        | {key: (interval or {}).get(key) for key in ("estimate", "low", "high")}
        for kind, name, interval, value in figures(result, truth)
    ]


def summary(rows):
    """Ratios are judged on the log scale. Coverage is among the intervals that were given."""
    numbers = ["truth", "estimate", "low", "high"]
    ratios = rows.kind.str.endswith("ratio")
    rows.loc[ratios, numbers] = np.log(rows.loc[ratios, numbers])
    rows["covers"] = rows.truth.between(rows.low, rows.high)
    rows["error"] = rows.estimate - rows.truth
    rows["half_width"] = (rows.high - rows.low) / 2
    return rows.groupby(["sites", "study", "kind"]).agg(
        asked=("truth", "size"),
        given=("estimate", "count"),
        covered=("covers", "sum"),
        bias=("error", "mean"),
        bias_error=("error", "sem"),
        half_width=("half_width", "median"),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("--seeds", type=int, nargs="*", default=[])
    parser.add_argument("--sites", choices=SHAPES, default="8")
    parser.add_argument("--studies", choices=omop.QUESTIONS, nargs="*")
    arguments = parser.parse_args()
    arguments.results.mkdir(parents=True, exist_ok=True)
    questions = arguments.studies and {name: omop.QUESTIONS[name] for name in arguments.studies}
    for seed in arguments.seeds:
        with TemporaryDirectory() as folder:
            truths = omop.write(SHAPES[arguments.sites](seed), Path(folder), questions=questions)
            for study, truth in truths.items():
                rows = pd.DataFrame(run(Path(folder), study, truth))
                rows = rows.assign(sites=arguments.sites, study=study, seed=seed)
                rows.to_csv(arguments.results / f"{arguments.sites}-{study}-{seed}.csv", index=False)
    kept = pd.concat(map(pd.read_csv, arguments.results.glob("*.csv")), ignore_index=True)
    print(summary(kept).round(4).to_string())


if __name__ == "__main__":
    main()
