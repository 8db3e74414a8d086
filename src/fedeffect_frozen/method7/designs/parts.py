"""Finds the class that does one part of a design."""

from functools import cache
from importlib import import_module
from importlib.util import find_spec
from typing import TypeVar

T = TypeVar("T")


def part_of(folder: str, default: type[T]) -> type[T]:
    """A part is loaded only when it is asked for, so that a coordinator loads none that reads rows."""
    found: type[T] = _part_of(folder, default.__module__.rpartition(".")[2], default.__name__) or default
    return found


@cache
def _part_of(folder: str, module: str, name: str) -> type | None:
    path = f"{__package__}.{folder}.{module}"
    return getattr(import_module(path), name) if folder and find_spec(path) else None
