"""Where two readings fit a hospital's table, one is guessed until the hospital declares which is right."""

from typing import Annotated

from msgspec import Meta, Struct

from fedeffect.dictionary.lines import assignment

Text = Annotated[str, Meta(max_length=500)]


class Guess(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One reading that nobody has vouched for. It may leave the hospital, so it holds no patient's value."""

    setting: Text
    """The dotted key, under [source], that would settle it."""
    value: Text | None = None
    """That of the reading that is taken, or None if only the hospital can fill it in."""
    sentence: Text
    column: Text | None = None
    """None if it bears on every study."""

    @property
    def line(self) -> str:
        return assignment(self.setting, self.value or "")


class ListedGuess(Guess, frozen=True, kw_only=True):
    """A guess that a study rests on, at `site_count` sites. `sites` names the largest of them."""

    sites: tuple[str, ...] = ()
    site_count: int = 0
