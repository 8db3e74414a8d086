"""Tables and notes for a terminal. Text from studies and sites is never read as markup or escape codes."""

from collections.abc import Iterable, Sequence

from rich import box
from rich.console import Console, JustifyMethod, RenderableType
from rich.table import Table
from rich.text import Text

from fedeffect.console.wording import plain

Cell = str | Text


def console(*, stderr: bool = False) -> Console:
    """A console that is at least 120 columns wide in a pipe, since a folded number would defeat `grep`."""
    made = Console(stderr=stderr, markup=False, highlight=False, emoji=False)
    if not made.is_terminal:
        made.width = max(made.width, 120)
    return made


def text(content: str, style: str = "") -> Text:
    return Text(plain(content), style)


def table(headings: Sequence[str], rows: Iterable[Sequence[Cell]]) -> Table:
    """A table. A heading's leading ">" or "<" aligns its column right or left, and stops it wrapping."""
    made = Table(box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False, header_style="bold")
    for heading in headings:
        whole = heading.startswith((">", "<"))
        side: JustifyMethod = "right" if heading.startswith(">") else "left"
        made.add_column(heading.lstrip("<>"), justify=side, no_wrap=whole, overflow="fold")
    for row in rows:
        made.add_row(*(text(cell) if isinstance(cell, str) else cell for cell in row))
    return made


def show(*parts: RenderableType) -> None:
    out = console()
    for part in parts:
        if isinstance(part, str):
            out.print(text(part), soft_wrap=True)
        else:
            out.print(part)


def note(message: str) -> None:
    console(stderr=True).print(text(message), soft_wrap=True)
