"""An operator's calls about the network's data dictionary."""

from collections.abc import Iterator

import msgspec

from fedeffect.client.client import Client
from fedeffect.dictionary.model import Dictionary
from fedeffect.study.spelling import unknown
from fedeffect.wire import routes
from fedeffect.wire.dictionary_api import Edition, Proposal


def publish(client: Client, dictionary: Dictionary) -> Edition:
    """Publishing what is published already makes no new edition."""
    latest: Edition = client.call(routes.DICTIONARY)
    proposal = Proposal(after=latest.number, dictionary=msgspec.to_builtins(dictionary))
    published: Edition = client.call(routes.PUBLISH, proposal)
    return published


def idle_entries(client: Client, dictionary: Dictionary) -> Iterator[str]:
    """A sentence for each name that no site has. It may be a slip, or wait for a site that is yet to join."""
    columns = {column.name for column in client.columns()}
    sites = {site.site for site in client.sites()}
    for column in sorted(dictionary.columns.keys() - columns):
        yield f"In the dictionary: {unknown('column', column, columns)}"
    for site in sorted({site for entry in dictionary.columns.values() for site in entry.at} - sites):
        yield f"In the dictionary: {unknown('site', site, sites)}"
