"""Two arms of a screen. It is apart from `screens`, so that reading a result does not load the grammar."""

from msgspec import Struct


class Pair(Struct, frozen=True):
    """The names of two arms. The target is the treated one."""

    target: str
    comparator: str

    @property
    def name(self) -> str:
        return f"{self.target} vs {self.comparator}"
