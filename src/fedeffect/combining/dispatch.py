"""Sends a stored estimate to the code of its own method. Nothing else imports `fedeffect_frozen`.

Imports are made on first use, so that a coordinator never loads the old methods, nor an audit Arrow.
"""

from collections.abc import Mapping
from importlib import import_module
from types import ModuleType

import msgspec
import numpy as np

from fedeffect.combining.combine import combine
from fedeffect.combining.estimate.types import Estimate, Interval
from fedeffect.combining.estimate.unseen import PredictionError
from fedeffect.combining.profile_columns import ProfileColumns
from fedeffect.exact.message import Message
from fedeffect.messages.methods import METHOD
from fedeffect.messages.protocol import BadSummary, NonContributor
from fedeffect.messages.summaries import check_summary

_EARLIEST_PACKAGE = 4
"""`fedeffect_frozen.method4` also computes methods 1 to 3."""


def recompute(
    estimate: bytes, request: Message, summaries: Mapping[str, Message], opening: Message | None = None
) -> bytes:
    """The estimate that the summaries give, after the checks that a coordinator made as each arrived."""
    stored = Estimate.decode(estimate)
    asked = request.meta.get("method", 1)
    if asked != stored.method and max(asked, stored.method) > _EARLIEST_PACKAGE:
        raise ValueError(f"Its request is of method {asked}, so not method {stored.method}.")
    if stored.method < METHOD:
        frozen = _frozen(stored.method, "audit")
        return frozen.recompute(estimate, request.encode(), _encoded(summaries), _opened(opening))
    for site, summary in summaries.items():
        try:
            check_summary(request, site, summary)
        except BadSummary as error:
            raise ValueError(f"The summary of {site} is not one that a site could send: {error}") from error
    non_contributors = [
        NonContributor(
            site=site.site, status=site.status, reason=site.reason or "", rows=site.expected_rows or 0
        )
        for site in stored.sites
        if site.status != "included" and site.status != "discordant"
    ]
    return combine(request, summaries, non_contributors, opening).encode()


def profile_columns(method: int, request: Message, looks_like_a_date: str) -> ProfileColumns:
    if method < METHOD:
        return msgspec.json.decode(_frozen(method, "predict").columns(request.encode()), type=ProfileColumns)
    return ProfileColumns.of(request, looks_like_a_date)


def answers(
    method: int,
    request: Message,
    summaries: Mapping[str, Message],
    profiles: Mapping[str, np.ndarray],
    rows: int,
    site: str | None,
    opening: Message | None = None,
) -> list[Interval | str]:
    """An interval for each of the `rows` profiles, or a sentence that says why there is none."""
    if method == METHOD:
        from fedeffect.combining import prediction

        return prediction.answers(request, summaries, profiles, rows, site, opening)
    # Methods 1 to 4 sealed nothing, and their shared code is told which of them to follow.
    method_or_opening = method if method <= _EARLIEST_PACKAGE else _opened(opening)
    text = _frozen(method, "predict").answers(
        request.encode(), _encoded(summaries), method_or_opening, _streamed(profiles), rows, site
    )
    found = msgspec.json.decode(text, type=list[Interval | str] | str)
    if isinstance(found, str):
        raise PredictionError(found)
    return found


def _frozen(method: int, entry_point: str) -> ModuleType:
    return import_module(f"fedeffect_frozen.method{max(method, _EARLIEST_PACKAGE)}.{entry_point}")


def _encoded(summaries: Mapping[str, Message]) -> dict[str, bytes]:
    return {site: summary.encode() for site, summary in summaries.items()}


def _opened(opening: Message | None) -> bytes | None:
    return opening.encode() if opening else None


def _streamed(columns: Mapping[str, np.ndarray]) -> bytes:
    import pyarrow as pa

    table = pa.table(columns)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()
