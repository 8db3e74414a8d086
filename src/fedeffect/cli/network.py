"""An operator's commands: the network's certificate authority, and its membership."""

import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import get_args
from urllib.parse import urlsplit

import click
from msgspec import structs

from fedeffect.cli import options
from fedeffect.cli.exits import BAD_INPUT, FAILED, Failure
from fedeffect.cli.terminal import note, show, table
from fedeffect.client import Client
from fedeffect.console.wording import moment, plural
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home, write_toml
from fedeffect.identity.pki import MEMBER_DAYS, Credential, Identity
from fedeffect.identity.revocations import is_revoked
from fedeffect.identity.roles import Role
from fedeffect.wire import api, network_api, routes
from fedeffect.wire.network_api import Revocation

_authority = click.option(
    "--authority", type=options.EXISTING_FOLDER, required=True, help="The folder that `network create` made."
)
_operator = click.option("--home", type=options.EXISTING_FOLDER, required=True, help="An operator's home.")
_role = click.argument("role", type=click.Choice(get_args(Role)))


WAIT_S, LOOK_S = 60.0, 0.2
"""How long `shrink` waits for the voters to change, and how often it asks. Both are judgements."""


def _replica(text: str) -> Replica:
    name, _, address = text.partition("=")
    try:
        parts = urlsplit(f"//{address}")
        host = (parts.hostname or "").encode("idna").decode()  # as DNS and certificates spell it
        port = parts.port or Replica("", "").port
    except ValueError:
        host = None
    if not host or port > 65_534:
        raise click.BadParameter(f"{text!r} is not NAME=HOST or NAME=HOST:PORT.")
    return Replica(Identity("coordinator", name).name, host, port, port + 1)


@click.group()
def network() -> None:
    """Create a network, admit or revoke its members, and change its coordinators."""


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
    help="Give three or five. Members dial PORT (7443); coordinators also use the next among themselves.",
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
@click.option(
    "--final", is_flag=True, help="Let the certificate expire. Otherwise it is renewed while in use."
)
def sign(role: Role, name: str, request: Path, authority: Path, out: Path, days: int, final: bool) -> None:
    """Grant a REQUEST to join or renew, if it is for the role and NAME that you expect."""
    text = request.read_text(encoding="ascii", errors="replace")
    write_toml(out, Authority(authority).sign(text, Identity(role, name), days, is_final=final))
    note(f"Send {out} back to {name}; it holds no secret.")


def _require_its_own(authority: Authority, home: Path) -> None:
    if not authority.is_that_of(Home(home)):
        raise Failure(f"{authority.path} is the authority of another network than {home}'s.", BAD_INPUT)


def _network_revocations(authority: Authority, home: Path, client: Client) -> set[str]:
    _require_its_own(authority, home)
    listed: network_api.Revoked = client.call(routes.REVOKED)
    return {*listed.serials, *listed.members}


def _record(authority: Authority, marks: set[str]) -> None:
    """Revocations that are already in force, and so hold whether or not the authority can be written."""
    try:
        if unrecorded := marks - authority.revoked():
            authority.keep_revoked(unrecorded)
    except OSError as error:
        note(
            f"{authority.path} cannot record the network's revocations: {error.strerror}. Before it next "
            "signs, make it writable and run `fedeffect network members` with --home."
        )


@network.command()
@_authority
@click.option("--home", type=options.EXISTING_FOLDER, help="An operator's home, to ask the network too.")
@options.as_json
def members(authority: Path, home: Path | None, as_json: bool) -> None:
    """List every certificate issued, with its expiry and whether it has been revoked."""
    issued, revoked = Authority(authority).issued(), Authority(authority).revoked()
    listed, renewed = None, network_api.Renewed({})
    if home is not None:
        with Client(home) as client:
            refused = _network_revocations(Authority(authority), home, client)
            renewed, listed = client.call(routes.RENEWED), client.call(routes.NETWORK)
        issued = [
            structs.replace(each, expires=max(each.expires, renewed.expires.get(each.serial, 0)))
            for each in issued
        ]
        _record(Authority(authority), refused)
        if lost := revoked - refused:
            note(f"The network has lost the revocation of {', '.join(sorted(lost))}. Revoke them again.")
        revoked |= refused
    if as_json:
        return options.print_json([structs.asdict(c) | {"revoked": is_revoked(c, revoked)} for c in issued])

    def standing(held: Credential) -> str:
        if is_revoked(held, revoked):
            return "revoked"
        is_current = not listed or (held.identity.name in listed.by_name and listed.is_current(held))
        if held.identity.role == "coordinator" and not is_current:
            return "removed"
        if held.expires > time.time():
            return "valid"
        if not held.is_final and renewed.restored_at > max(held.issued, time.time() - held.lifetime_s):
            return "unknown since the restore"
        return "expired" if home or held.is_final else "unknown without --home"

    rows = ([c.identity.role, c.identity.name, standing(c), moment(c.expires), c.serial] for c in issued)
    return show(table(["Role", "Name", "Standing", "Expires", "Serial"], rows))


@network.command()
@_role
@click.argument("name")
@_authority
@_operator
@click.option("--reason", default="", help="Kept with the revocation.")
def revoke(role: Role, name: str, authority: Path, home: Path, reason: str) -> None:
    """Refuse every certificate issued to a member so far: at once, and on open connections too."""
    if (member := Identity(role, name)) == Home(home).credential().identity:
        raise Failure(f"{home} is {name}'s own home. Enrol another operator, and use that one's.", BAD_INPUT)
    with Client(home) as client:
        refused = _network_revocations(Authority(authority), home, client)
        revocation = Revocation.of(Authority(authority).marks_to_revoke(member, refused), reason)
        client.call(routes.REVOKE, revocation)
    _record(Authority(authority), refused.union(revocation.serials, revocation.members))
    if not revocation.serials:
        raise Failure(
            f"In {authority}, no certificate was issued to the {role} {name!r}, so check the name. "
            "Any that another copy of the authority issued to it are now refused.",
            BAD_INPUT,
        )
    known = plural(len(revocation.serials), "certificate")
    note(f"Revoked {known} of the {role} {name!r}, and any that another copy of the authority issued.")
    if role == "site":
        note("Studies still wait for it, until it enrols again or you run `fedeffect network remove`.")


@network.command()
@_authority
@_operator
@click.option("--accept-loss", is_flag=True, help="Serve though the sites show that a revocation is missing.")
def confirm(authority: Path, home: Path, accept_loss: bool) -> None:
    """After a restore, give the network the authority's revocations and sites, and let it serve."""
    _require_its_own(own := Authority(authority), home)
    with Client(home) as client:
        health: network_api.Health = client.call(routes.COORDINATORS)
        word = network_api.Confirmation(
            era=health.era,
            revoked=tuple(sorted(own.revoked())),
            replaced=own.replaced(),
            sites=own.sites(),
            accepts_loss=accept_loss,
        )
        client.call(routes.CONFIRM, structs.replace(word, signature=own.signature(word.signed)))
    note(
        "The network has the authority's revocations and sites. `fedeffect status` shows who must run "
        "`site rejoin`. Studies wait for every site that it lists, so remove any that never joined."
    )


@network.command()
@click.argument("site")
@_operator
def remove(site: str, home: Path) -> None:
    """Take a SITE out of new studies. It rejoins when its node starts, or returns from being away."""
    with Client(home) as client:
        running = [each for each in client.sites() if each.site == site and each.state in ("online", "stuck")]
        client.call(routes.WITHDRAW, site=site)
    is_outdated = any(each.protocol and each.protocol < api.PROTOCOL for each in running)
    when = "once it is upgraded" if is_outdated else "at a restart"
    note(
        f"New studies no longer include {site}."
        + f" Its node seems to be running, and rejoins {when} unless you revoke it." * bool(running)
    )


def _change(authority: Path, home: Path, revise: Callable[[Network], dict[str, Replica]]) -> Network:
    """Changes the coordinators in the ledger and then in the authority, so it is safe to run again."""
    with Client(home) as client:
        before: Network = client.call(routes.NETWORK)
        _require_its_own(Authority(authority), home)
        change = network_api.Change(
            revision=before.revision,
            coordinators=tuple(revise(before).values()),
            signed_until=Authority(authority).signed_until(),
        )
        after: Network = client.call(routes.CHANGE, change)
    Authority(authority).keep_network(after)
    with suppress(OSError):  # a home that cannot be written learns the list in each run
        Home(home).learn(after)
    if (count := len(after.coordinators)) % 2 == 0:
        note(f"{count} coordinators survive no more failures than {count - 1}.")
    return after


@network.command()
@click.argument("coordinators", metavar="NAME=HOST[:PORT]...", nargs=-1, required=True)
@_authority
@_operator
def grow(coordinators: Sequence[str], authority: Path, home: Path) -> None:
    """Add coordinators to a running network. They vote once all of them have caught up."""
    added = [*map(_replica, coordinators)]

    def revise(before: Network) -> dict[str, Replica]:
        after = before.by_name
        for replica in added:
            if (other := after.setdefault(replica.name, replica)) != replica:
                raise Failure(f"{other.name} is already at {other.url}. See `network move`.", BAD_INPUT)
        return after

    _change(authority, home, revise)
    note(f"Now enrol and start {', '.join(r.name for r in added)}, without `fedeffect coordinator found`.")


@network.command()
@click.argument("names", metavar="NAME...", nargs=-1, required=True)
@_authority
@_operator
def shrink(names: Sequence[str], authority: Path, home: Path) -> None:
    """Take coordinators, running or not, out of a running network, and wait until they have no vote."""

    def revise(before: Network) -> dict[str, Replica]:
        for name in {*names} - Authority(authority).network().by_name.keys():  # a try may have been cut short
            before.coordinator(name)
        return {name: replica for name, replica in before.by_name.items() if name not in names}

    after, give_up = _change(authority, home, revise), time.monotonic() + WAIT_S
    with Client(home) as client:
        while True:
            health: network_api.Health = client.call(routes.COORDINATORS)
            if not health.leaving and health.coordinator in after.by_name:
                Authority(authority).keep_network(after.left_with(()))
                return note(f"Stop {', '.join(names)}, and destroy the keys.")
            if time.monotonic() > give_up:
                first = f"Start {', '.join(health.joining)} first. " if health.joining else ""
                raise Failure(
                    f"The change is recorded, but is not over. {first}See `fedeffect status`.", FAILED
                )
            time.sleep(LOOK_S)


@network.command()
@click.argument("coordinator", metavar="NAME=HOST[:PORT]")
@_authority
@_operator
@options.out
def move(coordinator: str, authority: Path, home: Path, out: Path) -> None:
    """Give a stopped coordinator a new address, and write its grant for that address."""
    moved = _replica(coordinator)
    _move(moved, authority, home)
    if (grant := Authority(authority).regrant(moved.name)) is None:
        return note(f"Now enrol and start {moved.name}.")
    write_toml(out, grant)
    return note(f"At its new address: fedeffect enrol accept {out} --home HOME. Then start it.")


def _move(moved: Replica, authority: Path, home: Path) -> None:
    def revise(before: Network) -> dict[str, Replica]:
        if moved.name not in before.by_name:
            raise Failure(f"No coordinator is named {moved.name!r}. See `network grow`.", BAD_INPUT)
        return before.by_name | {moved.name: moved}

    _change(authority, home, revise)


@network.command()
@click.argument("coordinator", metavar="NAME[=HOST[:PORT]]")
@click.argument("request", type=options.EXISTING_FILE)
@_authority
@click.option("--home", type=options.EXISTING_FOLDER, help="An operator's home, if the address changes.")
@options.out
def replace(coordinator: str, request: Path, authority: Path, home: Path | None, out: Path) -> None:
    """Grant the REQUEST that `coordinator replace` wrote. At the same address, the network need not serve."""
    name, _, address = coordinator.partition("=")
    if address and home is None:
        raise click.UsageError("A new address needs --home.")
    if address and home:
        _move(_replica(coordinator), authority, home)
    context = click.get_current_context()
    context.invoke(sign, role="coordinator", name=name, request=request, authority=authority, out=out)
    Authority(authority).keep_replaced(name, request.read_text(encoding="ascii", errors="replace"))
