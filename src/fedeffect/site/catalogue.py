"""What a site can say of its table when it registers: its columns, so that a misspelt study is refused
before any work, and its standing profile.
"""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace

import msgspec
import numpy as np
from msgspec.structs import asdict

from fedeffect.cohort.flat.selection import first_rows
from fedeffect.cohort.profile.next_to_nobody import few_have_a_value, is_constant, may_show
from fedeffect.cohort.profile.pair_counts import count_pairs
from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.table.cache import TableCache
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.decisions import always_enough, margins
from fedeffect.messages.cohort.pairs import Pairs
from fedeffect.messages.cohort.standing import ColumnProfile
from fedeffect.messages.protocol import Limits
from fedeffect.study.check import Offer
from fedeffect.study.table import Labels, Table, spans
from fedeffect.support import checked
from fedeffect.wire import api, site_api

MOST_LEVELS = 32
"""Text with more values than this, and a margin of noise, is not a category that a study would misspell.
This and the longest value that is named are judgements."""
LONGEST_LEVEL = 64
_THREADED_ROWS = 1_000_000  # with fewer, two threads only queue for the GIL: journal/small-runs.md

_Kept = tuple[dict[str, Offer], dict[str, ColumnProfile], Pairs]


def registration(
    table: Table, allowed: Sequence[str], selecting: Sequence[str], limits: Limits, workspace: Workspace
) -> site_api.Registration:
    """The table's registration: a profile of the `allowed` columns, and pair counts for the `selecting` ones,
    which cohorts may use. A large table's is cached for a restart."""
    table_cache, found = TableCache.of(table, workspace), None
    if path := table_cache and table_cache.path("registration", [api.PROTOCOL, allowed, selecting, limits]):
        with suppress(checked.Damaged, msgspec.DecodeError):
            found = msgspec.json.decode(checked.read(path).data, type=_Kept)
    if found is None:
        workspace = replace(workspace, threads=1) if table.rows < _THREADED_ROWS else workspace
        offers = {name: offer(table, name, limits) for name in sorted(table.kinds)}
        profile = standing_profile(table, allowed, limits, workspace)
        pairs = count_pairs(table, {name: profile[name] for name in selecting}, limits, workspace)
        found = offers, profile, pairs
        if path:
            checked.write(path, [msgspec.json.encode(found)])
    columns = tuple(site_api.Column(name=name, **asdict(each)) for name, each in found[0].items())
    return site_api.Registration(
        rows=table.rows, columns=columns, profile=found[1], pairs=found[2], protocol=api.PROTOCOL
    )


def offer(table: Table, column: str, limits: Limits) -> Offer:
    """A text value is named only if enough patients share it. Rarer values do not show."""
    kind = table.kinds[column]
    plenty = always_enough(limits)
    if few_have_a_value(table, column, limits):
        return Offer("blank")
    first = table.read(column, 0, 1) if kind == "text" else None
    if not isinstance(first, Labels):
        return Offer(kind)
    if len(first.levels) > MOST_LEVELS + int(margins(1, limits, "levels", column)[0]):
        return Offer(kind)
    patients = np.zeros(len(first.levels), np.int64)
    for start, stop in spans(table):
        values, keys = table.read(column, start, stop), table.keys(start, stop)
        assert isinstance(values, Labels)
        for code in np.flatnonzero(patients < plenty):
            patients[code] += np.count_nonzero(first_rows(keys[values.codes == code]))
        if patients.min() >= plenty:
            break
    levels = tuple(
        level
        for level, count in zip(first.levels, patients, strict=True)
        if may_show(int(count), limits, column, level) and len(level) <= LONGEST_LEVEL
    )
    if not levels or is_constant(table, column, limits, levels):
        return Offer(kind)
    return Offer(kind, levels, levels == first.levels or few_have_a_value(table, column, limits, levels))
