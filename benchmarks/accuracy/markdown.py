"""Figures as the tables of docs/accuracy.md: a row for each world, and a column for each figure."""

from collections.abc import Sequence
from itertools import groupby

from benchmarks.accuracy.figures import Figure


def tables(figures: Sequence[Figure]) -> str:
    """Neighbouring worlds of a case share a table if they have the same figures. A miss is in bold."""
    rows = [list(row) for _, row in groupby(figures, lambda figure: (figure.case, figure.world))]
    lines = []
    for (case, names), alike in groupby(rows, lambda row: (row[0].case, [figure.name for figure in row])):
        lines += [_line([f"`{case}`", "Draws", *names]), "|---" * (len(names) + 2) + "|"]
        lines += [_line([row[0].world, str(row[0].draws), *map(_cell, row)]) for row in alike]
        lines.append("")
    return "\n".join(lines)


def _line(cells: Sequence[str]) -> str:
    return f"| {' | '.join(cells)} |"


def _cell(figure: Figure) -> str:
    shown = f"{figure.measured:.3g}"
    return f"**{shown}**" if figure.verdict in ("near", "missed") else shown
