"""Tables and notes for a terminal. Text from studies and sites is never read as markup or escape codes."""

import sys
import textwrap
from collections.abc import Iterable, Sequence

from rich import box
from rich.console import Console, Group, JustifyMethod, RenderableType
from rich.table import Column, Table
from rich.text import Text

from fedeffect.console.exhibits import Axis, Line, TextTable
from fedeffect.console.wording import plain

Cell = str | Text

_PLOT_WIDTH = 21


def console(*, stderr: bool = False) -> Console:
    """A console that is at least 120 columns wide in a pipe, since a folded number would defeat `grep`."""
    made = Console(stderr=stderr, markup=False, highlight=False, emoji=False)
    if not made.is_terminal:
        made.width = max(made.width, 120)
    return made


def text(content: str, style: str = "") -> Text:
    """A character that the terminal's encoding lacks is escaped, or it would end the whole listing."""
    encoding = sys.stdout.encoding or "utf-8"
    return Text(plain(content).encode(encoding, "backslashreplace").decode(encoding), style)


def table(headings: Sequence[str], rows: Iterable[Sequence[Cell]]) -> Table:
    """A table. A heading's leading ">" or "<" aligns its column right or left, and stops it wrapping."""
    columns = [
        _column(each[1:], each[0]) if each.startswith((">", "<")) else _column(each) for each in headings
    ]
    return _filled(columns, rows)


def _column(heading: str, alignment: str = "") -> Column:
    side: JustifyMethod = "right" if alignment == ">" else "left"
    return Column(heading, justify=side, no_wrap=bool(alignment), overflow="fold")


def _filled(columns: Sequence[Column], rows: Iterable[Sequence[Cell]]) -> Table:
    made = Table(*columns, box=box.SIMPLE_HEAD, show_edge=False, pad_edge=False, header_style="bold")
    for row in rows:
        made.add_row(*(text(cell) if isinstance(cell, str) else cell for cell in row))
    return made


def laid_out(made: TextTable, *, annotated: bool = True) -> Group:
    """A table under its title, in as many parts as the terminal's width calls for."""
    names = ["  " * line.is_inset + line.title for line in made.lines]
    columns = [
        _column(textwrap.fill(heading, 16, break_long_words=False), ">") if is_numeric else _column(heading)
        for heading, is_numeric in zip(made.headings[1:], made.numeric(), strict=True)
    ]
    width = console().width
    room = width - min(max(map(len, [made.headings[0], *names])), width // 3)
    parts: list[list[int]] = [[]]
    used = 0
    for place, cells in enumerate(made.columns()):
        needed = 3 + max(map(len, [*str(columns[place].header).splitlines(), *cells]))
        if parts[-1] and used + needed > room:
            parts.append([])
            used = 0
        parts[-1].append(place)
        used += needed
    axis = made.forest.axis if made.forest and used + _PLOT_WIDTH + 3 <= room else None
    tables = []
    for part in parts:
        rows = [
            [text(name, "bold red" * line.is_flagged), *(text(line.cells[at]) for at in part if line.cells)]
            for name, line in zip(names, made.lines, strict=True)
        ]
        titles = [_column(made.headings[0]), *(columns[at] for at in part)]
        if axis and part is parts[-1]:
            titles.append(_column(f"| is {axis.null:g}", "<"))
            rows = [[*row, _whisker(line, axis)] for row, line in zip(rows, made.lines, strict=True)]
        tables.append(_filled(titles, rows))
    notes = [*(f"{line.name}: {line.remark}" for line in made.lines if line.remark), *made.notes]
    return Group("", text(made.title, "bold"), *tables, *(text(each, "dim") for each in notes if annotated))


def _whisker(line: Line, axis: Axis) -> Text:
    span = line.marks.get("main") or line.marks.get("overall")
    if span is None:
        return text("")

    def place(value: float) -> int:
        return round((_PLOT_WIDTH - 1) * axis.x(value) / 100)

    drawn = dict.fromkeys(range(place(span.low), place(span.high) + 1), "-") | {place(axis.null): "|"}
    if span.estimate is not None:
        drawn[place(span.estimate)] = "o"
    return text("".join(drawn.get(at, " ") for at in range(_PLOT_WIDTH)))


def show(*parts: RenderableType, style: str = "") -> None:
    out = console()
    for part in parts:
        if isinstance(part, str):
            out.print(text(part, style), soft_wrap=True)
        else:
            out.print(part)


def note(message: str) -> None:
    console(stderr=True).print(text(message), soft_wrap=True)
