"""A round that asks several independent things. Each *section* is a whole request, with its own sites.

Each is answered, sealed and opened as if it were a round by itself. So what shares a round with a section
changes neither its sums nor their noise.
"""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace

from ..exact.message import Message
from ..messages.request import header_of, with_header
from ..support.caching import once_for_each


class Section(NamedTuple):
    request: Message
    sites: tuple[str, ...] | None = None
    """None is every site that the round asks."""

    def asks(self, site: str) -> bool:
        return self.sites is None or site in self.sites


def sections_of(request: Message) -> tuple[Section, ...]:
    return _sections(request) if header_of(request).sections else (Section(request),)


def asked_of(request: Message, site: str) -> dict[int, Message]:
    """The requests that a site answers in a round, by their places."""
    return {place: each.request for place, each in enumerate(sections_of(request)) if each.asks(site)}


@once_for_each
def _sections(request: Message) -> tuple[Section, ...]:
    """All have the round's question, so a site's policy need judge only that."""
    shared, found = header_of(request), []
    for each in shared.sections:
        header = replace(shared, step=each.step, groups=each.groups, indicators=each.indicators, sections=())
        models = Message(each.models, {name: request.arrays[sent] for name, sent in each.arrays.items()})
        found.append(Section(with_header(models, replace(header, fits_others=each.fits_others)), each.sites))
    return tuple(found)


def joined(by_place: Mapping[int, Message]) -> Message:
    """The sections' summaries, or their openings, as one. The first section's names are left as they are."""
    prefixed = [(f"{place}/" if place else "", each) for place, each in by_place.items()]
    return Message(
        {prefix + key: value for prefix, each in prefixed for key, value in each.meta.items()},
        {prefix + name: array for prefix, each in prefixed for name, array in each.arrays.items()},
    )


def section_in(whole: Message, place: int) -> Message:
    """The inverse of `joined`. It is empty if that section was not there."""

    def its(named: Mapping[str, Any]) -> dict[str, Any]:
        split = ((*name.rpartition("/"), value) for name, value in named.items())
        return {name: value for prefix, _, name, value in split if prefix == (str(place) if place else "")}

    return Message(its(whole.meta), its(whole.arrays))


def answered(
    request: Message, summaries: Mapping[str, Message]
) -> list[tuple[Message, Mapping[str, Message]]]:
    """Each section's request, and the summaries that answer it."""
    if not header_of(request).sections:
        return [(request, summaries)]
    return [
        (each.request, _OfSection(summaries, place, frozenset(filter(each.asks, summaries))))
        for place, each in enumerate(sections_of(request))
    ]


class _OfSection(Mapping[str, Message]):
    """It holds none, since a coordinator may read each from its disk when it is wanted."""

    def __init__(self, summaries: Mapping[str, Message], place: int, sites: frozenset[str]) -> None:
        self._summaries, self._place, self._sites = summaries, place, sites

    def __getitem__(self, site: str) -> Message:
        return section_in(self._summaries[site], self._place)

    def __contains__(self, site: object) -> bool:
        return site in self._sites

    def __iter__(self) -> Iterator[str]:
        return iter(sorted(self._sites))

    def __len__(self) -> int:
        return len(self._sites)
