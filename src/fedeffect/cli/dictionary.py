"""`dictionary`: draft, publish and read what the network's columns mean."""

from pathlib import Path

import click

from fedeffect.cli import options
from fedeffect.cli.terminal import note
from fedeffect.client import Client
from fedeffect.client import dictionary as calls
from fedeffect.client.progress import Steps
from fedeffect.dictionary.lines import lines_of
from fedeffect.dictionary.parse import read_dictionary
from fedeffect.local.scratch import scratch_home
from fedeffect.support import importing
from fedeffect.support.disk import write_text
from fedeffect.wire import routes


@click.group()
def dictionary() -> None:
    """Draft, publish and read the data dictionary, which says what each column means."""


@dictionary.command()
@click.option("--sites", type=options.EXISTING_FOLDER, help="A folder with one table for each hospital.")
@click.option("--home", type=options.EXISTING_FOLDER, help="An operator's home, or that of `fedeffect up`.")
@click.option("--out", type=options.NEW_FILE, help="The file to write.  [default: standard output]")
def draft(sites: Path | None, home: Path | None, out: Path | None) -> None:
    """Draft a dictionary from a folder of tables, or from what a network's sites have registered.

    The draft keeps whatever is declared already.
    """
    if out and out.exists():
        raise click.UsageError(f"{out} exists already. Write the draft to another file.")
    if sites and not home:
        local = importing.load("fedeffect.cli.local")
        with (
            local.stoppable(),
            Steps() as steps,
            scratch_home() as scratch,
            local.local_network(sites, scratch, steps, grace_s=0) as network,
        ):
            text = _draft_of(network.home)
    elif home and not sites:
        text = _draft_of(home)
    else:
        raise click.UsageError("Give either --sites or --home.")
    if out:
        write_text(out, text)
    else:
        click.echo(text, nl=False)


@dictionary.command()
@click.argument("file", type=options.EXISTING_FILE)
@options.home
@options.as_json
def publish(file: Path, home: Path, as_json: bool) -> None:
    """Make FILE the network's dictionary. A submitted study keeps the one that it began with."""
    declared = read_dictionary(file)
    with _operator(home) as client:
        edition = calls.publish(client, declared)
        for sentence in calls.idle_entries(client, declared):
            note(sentence)
    if as_json:
        options.print_json(edition)
    else:
        click.echo(f"The dictionary is at edition {edition.number}.")


@dictionary.command()
@options.home
@options.as_json
def show(home: Path, as_json: bool) -> None:
    """Print the published dictionary."""
    with Client(home) as client:
        edition = client.call(routes.DICTIONARY)
    if as_json:
        options.print_json(edition)
    else:
        heading = f"# Edition {edition.number}." if edition.number else "# No dictionary has been published."
        click.echo("\n".join([heading, *lines_of(edition.dictionary)]))


def _draft_of(home: Path) -> str:
    with _operator(home) as client:
        return str(client.call(routes.DRAFT).text)


def _operator(home: Path) -> Client:
    """The home of `up` is an analyst's, and holds an operator's."""
    return Client(home / "operator" if (home / "operator" / "keys").is_dir() else home)
