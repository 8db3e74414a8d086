"""`episodes`: what an ATLAS cohort definition finds in a hospital's own tables."""

import os
import tempfile
from pathlib import Path

import click
import numpy as np

from fedeffect.cli import options
from fedeffect.cli.exits import BAD_INPUT, Failure
from fedeffect.cli.terminal import note
from fedeffect.data.omop.listing import listed_episodes, unknown_concepts
from fedeffect.data.omop.manifest import Allowance
from fedeffect.data.omop.opening import opened
from fedeffect.data.omop.sources import is_omop
from fedeffect.data.sources.source import Source
from fedeffect.site.home import SiteHome
from fedeffect.study.omop.exports import read_export


@click.command()
@click.argument("definition", type=options.EXISTING_FILE)
@click.option(
    "--tables", type=options.EXISTING_FOLDER, required=True, help="A folder of OMOP tables, or a site's home."
)
@click.option("--memory-mb", type=click.IntRange(min=128), default=2048, show_default=True, metavar="N")
def episodes(definition: Path, tables: Path, memory_mb: int) -> None:
    """Print, as CSV, the episodes that an ATLAS cohort definition gives in one hospital's OMOP tables.

    It is for that hospital's staff: it prints patients' ids and dates, and calls no coordinator.
    """
    if not (cohort := read_export(definition).cohort):
        raise Failure(f"{definition} is a concept set. Export a cohort definition from ATLAS.", BAD_INPUT)
    home = SiteHome(tables)
    source = home.source() if home.settings_file.exists() else Source(path=str(tables))
    if not is_omop(source):
        raise Failure(f"{tables} is no folder of OMOP tables, nor the home of a site of them.", BAD_INPUT)
    allowance = Allowance(threads=os.cpu_count() or 1, memory_mb=memory_mb)
    with (
        tempfile.TemporaryDirectory() as scratch,
        opened(source, allowance, Path(scratch) / "spill") as (engine, loaded),
    ):
        if unknown := unknown_concepts(engine, loaded, cohort):
            listed = ", ".join(map(str, unknown[:10])) + f" and {len(unknown) - 10:,} more" * (
                len(unknown) > 10
            )
            note(f"The vocabulary lacks these concepts, so they stand for nothing: {listed}.")
        batches = listed_episodes(engine, loaded, cohort)
        click.echo("person_id,start,end")
        for batch in batches:
            dates = (np.datetime_as_string(batch[day].astype("datetime64[D]")) for day in ("day", "last_day"))
            click.echo("".join(map("{},{},{}\n".format, batch["person"], *dates)), nl=False)
