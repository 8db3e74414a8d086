"""python -m benchmarks.speed one|week|burst FLEET RECORD, then: report FLEET RECORD."""

from pathlib import Path

import click
import msgspec
import uvloop

from benchmarks.fleet import Fleet
from benchmarks.speed import report as reporting
from benchmarks.speed.load import Load, audit_all
from benchmarks.speed.record import Record
from benchmarks.speed.traffic import Arrival, arrivals


@click.command(help=__doc__)
@click.argument("case", type=click.Choice(["one", "week", "burst", "report"]))
@click.argument("folder", type=Path)
@click.argument("out", type=Path)
@click.option("--studies", default=200, help="For `week`, they arrive at 200 an hour.")
@click.option("--readers", default=0, help="Analysts who read a result every two seconds meanwhile.")
@click.option("--wait-s", type=float, help="Let studies go without sites after this long.")
@click.option("--linger-s", default=0.0, help="How long to wait for complete versions at the end.")
@click.option("--features", type=int)
@click.option("--seed", default=0, help="A new seed makes every study cold.")
def main(
    case: str,
    folder: Path,
    out: Path,
    studies: int,
    readers: int,
    wait_s: float | None,
    linger_s: float,
    features: int | None,
    seed: int,
) -> None:
    fleet = Fleet(folder)
    if case == "report":
        raise SystemExit(not reporting.report(fleet, msgspec.json.decode(out.read_bytes(), type=Record)))
    settings: dict[str, object] = {"seed": seed, "features": features}
    if wait_s is not None:
        settings["coverage"] = {"wait_s": wait_s, "min_site_share": 0.7, "min_patient_share": 0.6}
    over_s = 18.0 * studies if case == "week" else 0.0
    analysts = len(fleet.analysts())
    plan = [Arrival(0, 0, 0)] if case == "one" else arrivals(fleet.world, studies, over_s, analysts, seed)
    record = uvloop.run(Load(fleet, settings, linger_s).run(plan, readers))
    out.write_bytes(msgspec.json.encode(record))
    uvloop.run(audit_all(fleet, record))
    out.write_bytes(msgspec.json.encode(record))


main()
