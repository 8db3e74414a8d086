"""An operator's commands: the network's certificate authority, and its membership."""

import time
from collections.abc import Sequence
from pathlib import Path
from typing import get_args
from urllib.parse import urlsplit

import click
from msgspec.structs import asdict

from fedeffect.cli import options
from fedeffect.cli.terminal import note, show, table
from fedeffect.client import Client
from fedeffect.console.wording import moment, plural
from fedeffect.wire import api
from fedeffect.wire.authority import Authority
from fedeffect.wire.home import Network, Replica, write_toml
from fedeffect.wire.pki import MEMBER_DAYS, Credential, Identity

_authority = click.option(
    "--authority", type=options.EXISTING_FOLDER, required=True, help="The folder that `network create` made."
)
_operator = click.option("--home", type=options.EXISTING_FOLDER, required=True, help="An operator's home.")
_role = click.argument("role", type=click.Choice(get_args(api.Role)))


def _replica(text: str) -> Replica:
    name, _, address = text.partition("=")
    try:
        parts = urlsplit(f"//{address}")
        host, port = parts.hostname, parts.port or Replica("", "").port
    except ValueError:
        host = None
    if not host or port > 65_533:
        raise click.BadParameter(f"{text!r} is not NAME=HOST or NAME=HOST:PORT.", param_hint="--coordinator")
    return Replica(Identity("coordinator", name).name, host, port, port + 1, port + 2)


@click.group()
def network() -> None:
    """Create a network, and admit or revoke its members."""


@network.command()
@click.argument("name")
@click.option(
    "--authority", type=options.FOLDER, required=True, help="A new folder for the network's root keys."
)
@click.option(
    "--coordinator",
    "coordinators",
    multiple=True,
    required=True,
    metavar="NAME=HOST[:PORT]",
    help="Give three or five. Members dial PORT (7443); coordinators also use the next two among themselves.",
)
def create(name: str, authority: Path, coordinators: Sequence[str]) -> None:
    """Create the certificate authority of a new network called NAME."""
    if len(coordinators) not in (1, 3, 5):
        raise click.BadParameter("Give three or five, or one for a trial.", param_hint="--coordinator")
    Authority.create(authority, Network(name, tuple(map(_replica, coordinators))))
    note(f"Whoever holds {authority} can admit members, so keep it safe. No node needs it to run.")
    if len(coordinators) == 1:
        note("With one coordinator nothing is replicated: its disk holds the only copy of every estimate.")


@network.command()
@_role
@click.argument("name")
@click.argument("request", type=options.EXISTING_FILE)
@_authority
@options.out
@click.option("--days", type=click.IntRange(1, 3650), default=MEMBER_DAYS, metavar="N", show_default=True)
def sign(role: api.Role, name: str, request: Path, authority: Path, out: Path, days: int) -> None:
    """Grant a REQUEST to join or renew, if it is for the role and NAME that you expect."""
    text = request.read_text(encoding="ascii", errors="replace")
    write_toml(out, Authority(authority).sign(text, Identity(role, name), days))
    note(f"Send {out} back to {name}; it holds no secret.")


@network.command()
@_authority
@click.option("--home", type=options.EXISTING_FOLDER, help="An operator's home, to ask the network too.")
@options.as_json
def members(authority: Path, home: Path | None, as_json: bool) -> None:
    """List every certificate issued, with its expiry and whether it has been revoked."""
    issued, revoked = Authority(authority).issued(), Authority(authority).revoked()
    if home is not None:
        with Client(home) as client:
            refused = set(client.call(api.REVOKED).serials)
        if unrecorded := refused - revoked:
            Authority(authority).keep_revoked(unrecorded)
        if lost := revoked - refused:
            note(f"The network has lost the revocation of {', '.join(sorted(lost))}. Revoke them again.")
        revoked |= refused
    if as_json:
        return options.print_json([asdict(c) | {"revoked": c.serial in revoked} for c in issued])

    def standing(held: Credential) -> str:
        return "revoked" if held.serial in revoked else "expired" if held.expires < time.time() else "valid"

    rows = ([c.identity.role, c.identity.name, standing(c), moment(c.expires), c.serial] for c in issued)
    return show(table(["Role", "Name", "Standing", "Expires", "Serial"], rows))


@network.command()
@_role
@click.argument("name")
@_authority
@_operator
@click.option("--reason", default="", help="Kept with the revocation.")
def revoke(role: api.Role, name: str, authority: Path, home: Path, reason: str) -> None:
    """Refuse every certificate issued to a member so far: at once, and on open connections too."""
    revocation = Authority(authority).revocation(Identity(role, name), reason)
    with Client(home) as client:
        client.call(api.REVOKE, revocation)
    Authority(authority).keep_revoked(revocation.serials)
    note(f"Revoked {plural(len(revocation.serials), 'certificate')} of the {role} {name!r}.")
    if role == "site":
        note("Studies still wait for it, until it enrols again or you run `fedeffect network remove`.")


@network.command()
@click.argument("site")
@_operator
def remove(site: str, home: Path) -> None:
    """Take a SITE that has gone out of new studies. It rejoins if it registers again."""
    with Client(home) as client:
        client.call(api.WITHDRAW, site=site)
    note(f"New studies no longer include {site}.")
