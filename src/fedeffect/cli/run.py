"""`run`. It loads little code at first, so that a table is being read while it loads the rest."""

from pathlib import Path

import click

from fedeffect.cli import options
from fedeffect.local.head_start import head_start
from fedeffect.support import importing


@click.command()
@options.study_file
@options.sites
@options.replicas
@options.policy
@click.option("--bundle", type=options.NEW_FILE, help="Also write a bundle, for `audit` and `predict`.")
@click.option("--report", type=options.NEW_FILE, help="Also write the result page, as one HTML file.")
@click.option("--table", type=options.NEW_FILE, help="Also write a series' estimates, as .csv or .parquet.")
@options.full
@options.as_json
def run(
    study: Path,
    sites: Path,
    replicas: int | None,
    policy: Path | None,
    bundle: Path | None,
    report: Path | None,
    table: Path | None,
    full: bool,
    as_json: bool,
) -> None:
    """Start a local network, run the study in the file STUDY, print the result and stop everything."""
    with head_start(sites, policy) as ahead:
        importing.load("fedeffect.cli.local").run_file(
            study, sites, replicas, policy, bundle, report, table, full, as_json, ahead
        )
