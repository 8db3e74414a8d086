"""The effect for given patients, from a stored request and its summaries."""

from collections.abc import Mapping

import msgspec
import pyarrow as pa

from .combining import prediction
from .combining.estimate.unseen import PredictionError
from .combining.profile_columns import ProfileColumns
from .data.sources.datetimes import LOOKS_LIKE
from .exact.message import Message
from .study.model import StudyError


def columns(request: bytes) -> bytes:
    """As JSON: the columns that an effect may depend on, those read as text, and those where true is a word."""
    return msgspec.json.encode(ProfileColumns.of(Message.decode(request), LOOKS_LIKE))


def answers(
    request: bytes,
    summaries: Mapping[str, bytes],
    opening: bytes | None,
    profiles: bytes,
    rows: int,
    site: str | None,
) -> bytes:
    """As JSON: an interval or a cause for each row of an Arrow stream, or one sentence if they do not fit."""
    given = pa.ipc.open_stream(profiles).read_all()
    cells = {name: given[name].to_numpy() for name in given.column_names}
    decoded = {name: Message.decode(summary) for name, summary in summaries.items()}
    opened = Message.decode(opening) if opening else None
    try:
        found = prediction.answers(Message.decode(request), decoded, cells, rows, site, opened)
    except (PredictionError, StudyError) as error:
        return msgspec.json.encode(str(error))
    return msgspec.json.encode(found)
