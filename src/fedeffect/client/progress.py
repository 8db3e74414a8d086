"""Progress on standard error: bars in a terminal or a notebook, and one line a step in a log."""

import time
from collections.abc import Iterator
from importlib.util import find_spec
from types import TracebackType
from typing import Self

from rich.console import Console, RenderableType
from rich.progress import BarColumn, Progress, SpinnerColumn, TaskID, TextColumn, TimeElapsedColumn
from rich.text import Text

from fedeffect.console import waits
from fedeffect.console.wording import plain, step_name
from fedeffect.study.spelling import some_of
from fedeffect.wire.study_api import Series, Status

_LOG_EVERY_S, _LOG_HOLDS_S = 60.0, 5.0


class _Bars(Progress):
    footnote = ""

    def get_renderables(self) -> Iterator[RenderableType]:
        yield from super().get_renderables()
        if self.footnote:
            yield Text(self.footnote, "yellow")


class Steps:
    """One bar for each step so far. It redraws only when called, since a thread would make a fork unsafe."""

    def __init__(self) -> None:
        self._console = Console(stderr=True, markup=False, highlight=False, emoji=False)
        self._draws = (
            bool(find_spec("ipywidgets")) if self._console.is_jupyter else self._console.is_interactive
        )
        self._bars = _Bars(
            SpinnerColumn(finished_text="[green]✓"),
            TextColumn("{task.description:<28}", markup=False),
            BarColumn(bar_width=24),
            TimeElapsedColumn(),
            TextColumn("{task.fields[note]}", style="dim", markup=False),
            console=self._console,
            auto_refresh=False,
            redirect_stdout=False,
            redirect_stderr=False,
        )
        self._name: str | None = None
        self._bar: TaskID | None = None
        self._overall: TaskID | None = None
        self._logged_at, self._logged_holds = time.monotonic(), list[str]()

    def __enter__(self) -> Self:
        if self._draws:
            self._bars.start()
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        if error is None:
            self._finish_bar()
            self._bars.footnote = ""
            if self._overall is not None:
                self._bars.update(self._overall, completed=1, note="")
        if self._draws:
            self._bars.stop()

    def show(self, name: str, done: int = 0, total: int | None = None, note: str = "") -> None:
        """Move the bar called `name`. A new name finishes the bar before it."""
        if name != self._name or self._bar is None:
            self._finish_bar()
            self._name, self._bar = name, self._bars.add_task(name, total=None, note="")
            if not self._draws:
                self._console.print(f"{name}...")
        # Stop short of full: Rich never reopens a finished bar, and one step may take several rounds.
        completed = min(done, total - 1e-6) if total else 0
        self._bars.update(self._bar, completed=completed, total=total or None, note=plain(note))
        if self._draws:
            self._bars.refresh()

    def follow(self, status: Status) -> None:
        """Show where a pending study is."""
        if (progress := status.progress) is None:
            return
        self._show_overall(progress.done, waits.overall(progress), waits.holds(progress))
        note = f"{progress.answered:,} of {progress.asked:,} sites" if progress.round else ""
        if status.waiting_for and progress.answered:
            note += f"; waiting for {some_of(status.waiting_for, 2)}"
        self.show(step_name(progress.step), progress.answered, progress.asked, note)

    def _show_overall(self, done: float, note: str, holds: list[str]) -> None:
        """A log has a line now and then, and soon after a study is held up or freed."""
        if self._overall is None:
            self._finish_bar()
            self._overall = self._bars.add_task("The whole study", total=1, note="")
        self._bars.update(self._overall, completed=done, note=note)
        self._bars.footnote = plain(" ".join(holds))
        quiet_s = time.monotonic() - self._logged_at
        if not self._draws and quiet_s >= (_LOG_EVERY_S if holds == self._logged_holds else _LOG_HOLDS_S):
            self._console.print(plain(" ".join([f"{note}.", *holds])), soft_wrap=True)
            self._logged_at, self._logged_holds = time.monotonic(), holds

    def follow_series(self, series: Series) -> None:
        done, total = sum(member.state != "pending" for member in series.members), len(series.members)
        note = f"{done} of {total} studies"
        if series.waiting_for:
            note += f"; waiting for {some_of(series.waiting_for, 2)}"
        self.show("Running the series", done, total, note)

    def _finish_bar(self) -> None:
        if self._bar is not None:
            self._bars.update(self._bar, completed=1, total=1, note="")
