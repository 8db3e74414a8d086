"""The types of column that no study can use. Such a column is set aside, and the rest of its table works."""

from typing import Any

import pyarrow as pa


class _SetAside(pa.ExtensionType):  # type: ignore[misc]
    def __init__(self, problem: str) -> None:
        self.problem = problem
        super().__init__(pa.int8(), "fedeffect.set_aside")

    def __arrow_ext_serialize__(self) -> bytes:
        return self.problem.encode()

    @classmethod
    def __arrow_ext_deserialize__(cls, storage: Any, serialized: bytes) -> "_SetAside":
        return cls(serialized.decode())


def set_aside(problem: str, rows: int) -> Any:
    """What a reader gives in place of cells that it cannot read as they were meant."""
    return _SetAside(problem).wrap_array(pa.nulls(rows, pa.int8()))


def set_aside_filled(problem: str, cells: Any) -> Any:
    """As `set_aside`, but blanks can still be told from the other cells."""
    return _SetAside(problem).wrap_array(cells.cast(pa.int8()))


def is_bytes(kind: Any) -> bool:
    of_any_length = pa.binary(), pa.large_binary(), pa.binary_view()
    return bool(kind in of_any_length or pa.types.is_fixed_size_binary(kind))


LENGTHS_OF_TIME = "holds lengths of time. Save it as a number, such as of days"
NESTED = "holds neither numbers nor text"


def problem_of(kind: Any) -> str | None:
    if isinstance(kind, _SetAside):
        return kind.problem
    if pa.types.is_dictionary(kind):
        return problem_of(kind.value_type)
    if pa.types.is_duration(kind) or pa.types.is_interval(kind):
        return LENGTHS_OF_TIME
    if is_bytes(kind):
        return "holds bytes. Save it as text"
    if pa.types.is_nested(kind) or isinstance(kind, pa.BaseExtensionType):
        return NESTED
    return None
