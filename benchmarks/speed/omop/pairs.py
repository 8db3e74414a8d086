"""What a new pair of drugs with 80 outcomes costs a network of one running hospital, on real nodes.

    python -m benchmarks.speed.omop.pairs SITES

SITES is a folder that `benchmarks.speed.omop.site` wrote. The first study loads the tables, so it is not new.
"""

import time
from pathlib import Path

import click

from benchmarks.speed.series import core_seconds
from fedeffect.client.progress import Steps
from fedeffect.local.network import local_network
from fedeffect.local.scratch import scratch_home
from fedeffect.study.parse import parse_study
from fedeffect.synth import omop

PAIRS = [(0, 1, 80), (2, 3, 80), (0, 2, 80), (1, 3, 80), (0, 3, 1), (1, 2, 1)]
"""The places of two drugs, and the number of outcomes."""


@click.command(help=__doc__)
@click.argument("sites", type=Path)
def main(sites):
    with Steps() as steps, scratch_home() as home, local_network(sites, home, steps, grace_s=0) as network:
        for target, comparator, outcomes in PAIRS:
            drugs = omop.DIABETES_DRUGS[target], omop.DIABETES_DRUGS[comparator]
            study = parse_study(
                omop.Question(*drugs, secondary_outcomes=omop.OUTCOMES[1:outcomes]).document()
            )
            began, before = time.monotonic(), core_seconds()
            rows = network.client.run(study, progress=False).estimate.rows
            spent = f"{core_seconds() - before:5.1f} core-s {time.monotonic() - began:5.1f} s"
            print(f"{spent}  {outcomes:2} outcomes, {rows:,} patients", flush=True)


if __name__ == "__main__":
    main()
