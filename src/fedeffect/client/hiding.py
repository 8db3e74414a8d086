"""What a report needs of the network to give each hospital the same number throughout a series."""

from typing import TYPE_CHECKING

from fedeffect.combining.estimate.types import Estimate
from fedeffect.wire import routes

if TYPE_CHECKING:
    from fedeffect.client.client import Client


def by_size(client: "Client") -> list[str]:
    """The network's sites, from the largest table down."""
    return [site.site for site in sorted(client.sites(), key=lambda site: -site.rows)]


def first_estimates(client: "Client", series: str) -> list[Estimate]:
    """Version 1 of each of its studies, which no late site changes."""
    members = client.call(routes.SHOW_SERIES, series=series).members
    return [client.show(member.study, version=1).estimate for member in members if member.version]
