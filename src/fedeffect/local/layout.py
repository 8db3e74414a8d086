"""The folder of a local network. It is also an analyst's home, so `--home` takes it as it is.

network.toml, keys/        the analyst's address list and credentials
processes.json             what `up` started
authority/, operator/      the certificate authority, and an operator's home
nodes/coordinators/NAME/   each node's home, with its `data` folder and `node.log`
nodes/sites/NAME/
"""

import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedeffect import coordinator, site
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.home import Home, write_toml
from fedeffect.identity.pki import Identity
from fedeffect.ledger import find_etcd
from fedeffect.local.ports import LOOPBACK, Ports
from fedeffect.local.processes import NodeProcess
from fedeffect.site.access.policy import open_policy, read_policy, write_policy
from fedeffect.site.home import SiteHome, SiteSettings
from fedeffect.sources.source import Source
from fedeffect.wire.api import Role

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
    """Make whatever `home` lacks, and keep whatever it has: keys, data, and each site's policy."""
    identities = [Identity("site", name) for name in sources]
    if policy:
        read_policy(policy)
    authority = _authority(home, ports, replicas)
    _enrol(authority, home, Identity("analyst", "analyst"))
    _enrol(authority, home / "operator", Identity("operator", "operator"))
    nodes = []
    for replica in authority.network().coordinators:
        folder = home / "nodes" / "coordinators" / replica.name
        if not (folder / "keys").exists():
            coordinator.found(folder)
        _enrol(authority, folder, Identity("coordinator", replica.name))
        nodes.append(_node(replica.name, "coordinator", folder, coordinator.serve))

    def add_site(identity: Identity) -> NodeProcess:
        folder = home / "nodes" / "sites" / identity.name
        _enrol(authority, folder, identity)
        _configure_site(folder, sources[identity.name], policy)
        return _node(identity.name, "site", folder, site.serve)

    with ThreadPoolExecutor(4) as pool:  # half of the time goes on waiting for the disk
        for done, node in enumerate(pool.map(add_site, identities)):
            nodes.append(node)
            enrolled(done)
    return nodes


def _authority(home: Path, ports: Ports, replicas: int | None) -> Authority:
    """The network's authority, listing ports that we have claimed: last time's, if they are still free."""
    folder = home / "authority"
    if (folder / "network.toml").exists():
        before = Authority(folder).network()
    elif (home / "network.toml").exists():
        raise LayoutError(f"{home} is the home of a deployed network's member. Choose another folder.")
    else:
        names = [f"coordinator-{number + 1}" for number in range(replicas or 1)]
        before = Network(NAME, tuple(Replica(name, LOOPBACK, 0, 0, 0) for name in names))
    had = len(before.coordinators)
    if any(replica.host != LOOPBACK for replica in before.coordinators):
        raise LayoutError(f"{folder} is the authority of a deployed network. Choose another home.")
    if replicas not in (None, had):
        raise LayoutError(f"The network in {home} has --replicas {had}. Keep that, or choose another home.")
    if had > 1 and not find_etcd():
        raise LayoutError(
            f"{had} replicas need etcd, which is not on the PATH. Install it (Debian: apt install "
            "etcd-server; conda-forge: etcd), or use --replicas 1."
        )
    network = Network(
        NAME,
        tuple(
            Replica(r.name, LOOPBACK, *map(ports.claim, (r.port, r.peer_port, r.arbiter_port)))
            for r in before.coordinators
        ),
    )
    if not (folder / "network.toml").exists():
        return Authority.create(folder, network)
    write_toml(folder / "network.toml", network)
    return Authority(folder)


def _enrol(authority: Authority, folder: Path, identity: Identity) -> None:
    """Enrol a new member, or renew one whose certificate or list of addresses is out of date."""
    member = Home(folder)
    is_current = (
        (member.keys / "key.pem").exists()
        and member.network() == authority.network()
        and member.credential().expires > time.time() + RENEW_WITHIN_S
    )
    if not is_current:
        authority.enrol(folder, identity)


def _configure_site(folder: Path, source: Source, policy: Path | None) -> None:
    home = SiteHome(folder)
    write_toml(home.settings_file, SiteSettings(source))
    if policy:
        home.policy_file.write_bytes(policy.read_bytes())
    elif not home.policy_file.exists():
        write_policy(home.policy_file, open_policy())


def _node(name: str, role: Role, folder: Path, serve: Callable[[Path], object]) -> NodeProcess:
    return NodeProcess(name, role, folder, Home(folder).data, folder / "node.log", serve)
