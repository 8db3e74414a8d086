"""The commands that run on a coordinator's machine."""

import signal
import sys
import time
from pathlib import Path

import click

from fedeffect import coordinator as node
from fedeffect.cli import options
from fedeffect.cli.terminal import note
from fedeffect.console.wording import plural
from fedeffect.coordinator.cluster import backups, home_record
from fedeffect.coordinator.cluster.address_book import replacement_mark
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import Grant, Home, read_toml, write_file
from fedeffect.identity.pki import Identity
from fedeffect.support.disk import write_text


def _unwind_on_sigterm() -> None:
    """So that a copy which is stopped leaves no part behind."""
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))


@options.node_command
def coordinator(home: Path) -> None:
    """Run a coordinator until Ctrl-C or SIGTERM."""
    node.serve(home)


@coordinator.command()
@options.node_home
def found(home: Path) -> None:
    """Make this coordinator a founder of a new, empty network.

    Run it once on each coordinator before the network's first start, and never on a replacement machine.
    """
    Home(home).coordinator()  # a mistyped folder must not become a ledger
    node.found(home)
    note(f"Now start it: fedeffect coordinator --home {home}")


@coordinator.command()
@click.argument("name")
@click.option("--home", type=options.FOLDER, required=True, help="A new folder for the node.")
def replace(name: str, home: Path) -> None:
    """Take the place of the coordinator NAME, whose machine is lost.

    It writes NAME.request in this folder, and waits for the operator's NAME.grant. It then runs the node,
    which copies everything from the others, and has them refuse the lost machine's keys.
    """
    member, identity = Home(home), Identity("coordinator", name)
    request, grant = Path(f"{name}.request"), Path(f"{name}.grant")
    if (member.keys / "key.pem").exists():
        raise HomeError(
            f"{home} is already enrolled. Run it with `fedeffect coordinator`, or choose a new folder"
        )
    write_text(request, member.request_enrolment(identity))
    replacement_mark(member).parent.mkdir(exist_ok=True)
    write_file(replacement_mark(member), b"")
    note(
        f"Send {request} to the operator, and put the {grant} that comes back beside it:\n"
        f"  fedeffect network replace {name} {request} --authority authority --out {grant}"
    )
    _accept_on_arrival(grant, member)
    node.serve(home)


def _accept_on_arrival(grant: Path, member: Home) -> None:
    """The file may be half copied, or left from an earlier enrolment."""
    said = ""
    while True:
        try:
            if grant.exists():
                member.accept(read_toml(grant, Grant))
                return
        except ValueError as error:
            if str(error) != said:
                note(f"Still waiting: {error}")
            said = str(error)
        time.sleep(0.5)


@coordinator.command()
@options.node_home
@click.option("--out", type=options.FOLDER, required=True, help="A new folder for the copy.")
@click.option(
    "--since",
    type=options.EXISTING_FOLDER,
    help="An earlier backup on the same disk. Its files are shared, and not copied again.",
)
def backup(home: Path, out: Path, since: Path | None) -> None:
    """Copy this coordinator's records and files, checking every hash. It may be running."""
    _unwind_on_sigterm()
    files, is_current = backups.back_up(Home(home), out, since)
    note(f"Copied the records and {plural(files, 'file')} to {out}. Keys and settings are not in the copy.")
    if not is_current:
        note("This coordinator is not serving, so the others may hold records that the copy lacks.")


@coordinator.command()
@click.argument("copy", metavar="BACKUP", type=options.EXISTING_FOLDER)
@options.node_home
@click.option("--adopt", is_flag=True, help="Accept a backup of another authority, or of an unknown one.")
def restore(copy: Path, home: Path, adopt: bool) -> None:
    """Fill a stopped coordinator's empty data folder from a BACKUP.

    This is for when a majority of coordinators have lost their disks: restore on at least a majority.
    A single coordinator with an empty disk needs no backup, since it copies from the others.
    """
    Home(home).coordinator()
    _unwind_on_sigterm()
    files = home_record.restore(copy, Home(home), adopt=adopt)
    note(f"Restored the records and {plural(files, 'file')}. Now: fedeffect coordinator --home {home}")
    note(
        "If most coordinators are restored, leave the sites running. Unless they can show that nothing was "
        "lost, the network waits for `fedeffect network confirm`, and each site for `site rejoin`."
    )
