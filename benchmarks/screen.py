"""A screen of six drugs by 80 outcomes, through `fedeffect run` on synthetic OMOP sites, against the truth.

    python -m benchmarks.screen FOLDER [--sites 40] [--patients 400000] [--controls 0] [--seed 1]

FOLDER keeps the tables, the result and `judged.csv`, which has every estimate beside its truth.
"""

import json
import os
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import click
import numpy as np
import pandas as pd
import tomli_w

from fedeffect.synth import omop

MEASURES = {
    "difference": (["estimate", "low", "high"], 0),
    "risk_ratio": (["risk_ratio", "risk_ratio_low", "risk_ratio_high"], 1),
    "hazard_ratio": (["hazard_ratio", "hazard_ratio_low", "hazard_ratio_high"], 1),
}


def run(question: omop.Question, folder: Path) -> None:
    document = question.document() | {"title": "Screen", "new_users": {"arms": list(omop.DIABETES_DRUGS)}}
    for drug in omop.DIABETES_DRUGS[1:]:
        document["concepts"] |= omop.Question(comparator=drug).document()["concepts"]
    (folder / "screen.toml").write_text(tomli_w.dumps(document))
    command = [sys.executable, "-m", "fedeffect", "run", "screen.toml", "--sites", "sites", "--replicas", "3"]
    command += ["--table", "screen.parquet", "--report", "screen.html", "--json"]
    began = time.monotonic()
    with (folder / "screen.json").open("w") as out:
        subprocess.run(command, cwd=folder, stdout=out, check=False)
    used = os.times().children_user + os.times().children_system
    states = [member["state"] for member in json.loads((folder / "screen.json").read_text())["members"]]
    print(f"{states.count('published')} of {len(states)} published")
    print(f"{time.monotonic() - began:.0f} s and {used:.0f} core-seconds")


def with_truths(table: pd.DataFrame, network: omop.Network, question: omop.Question) -> pd.DataFrame:
    for (target, comparator), rows in table.dropna(subset="outcome").groupby(["target", "comparator"]):
        truth = omop.true_effects(network, replace(question, target=target, comparator=comparator))
        effects = [truth.effect(outcome) for outcome in rows.outcome]
        for measure in MEASURES:
            table.loc[rows.index, f"true_{measure}"] = [getattr(effect, measure) for effect in effects]
    return table


def judge(table: pd.DataFrame) -> None:
    is_control = table.role == "negative_control"
    for kind, rows in (("outcomes", table[~is_control]), ("controls", table[is_control])):
        for measure, ((estimate, low, high), no_effect) in MEASURES.items():
            given = rows.dropna(subset=estimate)
            if given.empty:
                continue
            covers = given[f"true_{measure}"].between(given[low], given[high])
            null = given[np.isclose(given.true_hazard_ratio, 1, atol=1e-6)]
            significant = (null[low] > no_effect) | (null[high] < no_effect)
            print(
                f"{kind} {measure:<13} {len(given)} of {len(rows)} given, {covers.mean():.1%} cover, "
                f"{significant.mean():.1%} of {len(null)} null ones are significant"
            )


@click.command(help=__doc__)
@click.argument("folder", type=Path)
@click.option("--sites", default=40)
@click.option("--patients", default=400_000)
@click.option("--controls", default=0)
@click.option("--seed", default=1)
def main(folder: Path, sites: int, patients: int, controls: int, seed: int) -> None:
    network = omop.make_network(omop.uneven_sizes(sites, patients), seed, treatments=omop.DIABETES_DRUGS)
    if not (folder / "sites").exists():
        omop.write(network, folder / "sites", questions={})
    question = omop.Question(
        secondary_outcomes=omop.OUTCOMES[1:], negative_controls=omop.NEGATIVE_CONTROLS[:controls]
    )
    run(question, folder)
    table = with_truths(pd.read_parquet(folder / "screen.parquet"), network, question)
    table.to_csv(folder / "judged.csv", index=False)
    judge(table)


if __name__ == "__main__":
    main()
