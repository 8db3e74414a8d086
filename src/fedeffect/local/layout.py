"""The folder of a local network. It is also an analyst's home, so `--home` takes it as it is.

network.toml, keys/        the analyst's address list and credentials
processes.json             what `up` started
authority/, operator/      the certificate authority, and an operator's home
nodes/coordinators/NAME/   each node's home, with its `data` folder and `node.log`
nodes/sites/NAME/
"""

import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import tomli_w
from msgspec.structs import replace

from fedeffect import coordinator, site
from fedeffect.data.sources.source import Source
from fedeffect.identity.addresses import LOOPBACK, Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home, write_toml
from fedeffect.identity.pki import Identity
from fedeffect.identity.revocations import is_revoked
from fedeffect.identity.roles import Role
from fedeffect.ledger import LedgerError
from fedeffect.local.ports import Ports
from fedeffect.local.processes import NodeProcess
from fedeffect.site.access.policy import PolicyError, open_policy, read_policy, write_policy
from fedeffect.site.decisions.store import DecisionStore
from fedeffect.site.home import SiteHome, SiteSettings
from fedeffect.study.strict import read_toml
from fedeffect.support.threads import threads_before_a_fork

NAME = "local"
RENEW_WITHIN_S = 90 * 86_400  # of expiry; by judgement, longer than a local network is left running


class LayoutError(ValueError):
    """A local network cannot be laid out as asked."""


def lay_out(
    home: Path,
    sources: Mapping[str, Source],
    ports: Ports,
    replicas: int | None,
    policy: Path | None,
    enrolled: Callable[[int], object],
) -> list[NodeProcess]:
    """Make whatever `home` lacks, and keep whatever it has: keys, data, and each site's policy.

    A site that is revoked gets no node.
    """
    identities = [Identity("site", name) for name in sources]
    if policy:
        read_policy(policy)
    authority = _authority(home, ports, replicas)
    network, barred, known = authority.network(), _barred(authority, home), authority.issued()
    if (analyst := Identity("analyst", "analyst")) in barred:
        raise LayoutError(f"The analyst of {home} is revoked. Renew its certificate, or choose another home.")
    _enrol(authority, home, analyst)
    if (operator := Identity("operator", "operator")) not in barred:
        _enrol(authority, home / "operator", operator)
    identities, nodes = [identity for identity in identities if identity not in barred], []
    for replica in (*network.coordinators, *network.leaving):
        folder, identity = _coordinators(home) / replica.name, Identity("coordinator", replica.name)
        is_founder = not network.revision and all(held.identity != identity for held in known)
        if is_founder and not (folder / "keys").exists():
            with suppress(LedgerError):  # an `up` that was cut short has founded it
                coordinator.found(folder)
        _enrol(authority, folder, identity)
        nodes.append(_node(replica.name, "coordinator", folder, coordinator.serve))

    def add_site(identity: Identity) -> NodeProcess:
        folder = home / "nodes" / "sites" / identity.name
        _enrol(authority, folder, identity)
        _configure_site(folder, sources[identity.name], policy)
        return _node(identity.name, "site", folder, partial(site.serve, refresh=True))

    with threads_before_a_fork(4) as pool:  # half of the time goes on waiting for the disk
        for done, node in enumerate(pool.map(add_site, identities)):
            nodes.append(node)
            enrolled(done)
    return nodes


def _coordinators(home: Path) -> Path:
    return home / "nodes" / "coordinators"


def _barred(authority: Authority, home: Path) -> set[Identity]:
    """The members with no certificate left. Only an operator may admit them again."""
    marks = authority.revoked().union(*(Home(folder).revoked() for folder in _coordinators(home).glob("*")))
    if unrecorded := marks - authority.revoked():
        authority.keep_revoked(unrecorded)
    issued = authority.issued() if marks else []
    return {held.identity for held in issued} - {
        held.identity for held in issued if not is_revoked(held, marks)
    }


def _authority(home: Path, ports: Ports, replicas: int | None) -> Authority:
    """The network's authority, listing ports that we have claimed: last time's, if they are still free."""
    folder = home / "authority"
    if (folder / "network.toml").exists():
        homes = [Home(key.parents[1]) for key in sorted(_coordinators(home).glob("*/keys/key.pem"))]
        before = max([Authority(folder).network(), *map(Home.network, homes)], key=lambda each: each.revision)
    elif (home / "network.toml").exists():
        raise LayoutError(f"{home} is the home of a deployed network's member. Choose another folder.")
    else:
        names = [f"coordinator-{number + 1}" for number in range(replicas or 1)]
        before = Network(NAME, tuple(Replica(name, LOOPBACK, 0, 0) for name in names))
    had = len(before.coordinators)
    if not before.is_local:
        raise LayoutError(f"{folder} is the authority of a deployed network. Choose another home.")
    if replicas not in (None, had):
        raise LayoutError(f"The network in {home} has --replicas {had}. Keep that, or choose another home.")

    def claimed(old: Replica) -> Replica:
        return Replica(old.name, LOOPBACK, ports.claim(old.port), ports.claim(old.peer_port))

    leaving = [each for each in before.leaving if (_coordinators(home) / each.name / "keys").exists()]
    network = replace(
        before, coordinators=tuple(map(claimed, before.coordinators)), leaving=tuple(map(claimed, leaving))
    )
    if not (folder / "network.toml").exists():
        return Authority.create(folder, network)
    write_toml(folder / "network.toml", network)
    return Authority(folder)


def _enrol(authority: Authority, folder: Path, identity: Identity) -> None:
    """Enrol a new member, or renew one whose certificate or list of addresses is out of date."""
    member, joined = Home(folder), authority.network().joined(identity.name)
    is_current = (
        (member.keys / "key.pem").exists()
        and member.network() == authority.network()
        and (identity.role != "coordinator" or member.credential().generation >= joined)
        and (identity.role != "coordinator" or member.renewals_file.exists())
        and member.credential().expires > time.time() + RENEW_WITHIN_S
    )
    if not is_current:
        authority.enrol(folder, identity)


def _configure_site(folder: Path, source: Source, policy: Path | None) -> None:
    home = SiteHome(folder)
    write_toml(home.settings_file, SiteSettings(source, local_network=True))
    if policy:
        home.policy_file.write_bytes(_sealing_by_default(policy))
        if home.decisions_file.exists():
            DecisionStore(home).accept_policy()
    elif not home.policy_file.exists():
        write_policy(home.policy_file, open_policy())
    else:
        home.policy()  # a site with a mistake in it would never register


def _sealing_by_default(policy: Path) -> bytes:
    """Whoever runs a local network's coordinators has its tables too, so sealing asks for no further
    trust."""
    document = read_toml(policy, PolicyError)
    release = document.get("release", {})
    if "seal" in release:
        return policy.read_bytes()
    return tomli_w.dumps(document | {"release": release | {"seal": True}}).encode()


def _node(name: str, role: Role, folder: Path, serve: Callable[[Path], object]) -> NodeProcess:
    return NodeProcess(name, role, folder, Home(folder).data, folder / "node.log", serve)
