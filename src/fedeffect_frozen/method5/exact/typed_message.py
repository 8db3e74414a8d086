"""Dataclasses and Structs that hold arrays, as messages."""

from typing import Any, TypeVar

import msgspec
from numpy.typing import NDArray

from ..exact.message import Message

T = TypeVar("T")


def to_message(value: object, key: str) -> Message:
    """The value goes under `key` in the meta, where each array is replaced by its name."""
    arrays: dict[str, NDArray[Any]] = {}

    def set_aside(array: NDArray[Any]) -> str:
        name = f"{key}.{len(arrays)}"
        arrays[name] = array
        return name

    return Message({key: msgspec.to_builtins(value, enc_hook=set_aside)}, arrays)


def from_message(message: Message, key: str, kind: type[T]) -> T:
    """The arrays are copied, since the kernels need them aligned, and a message's need not be."""
    return msgspec.convert(message.meta[key], kind, dec_hook=lambda _, name: message.arrays[name].copy())
