"""A study's state and estimate, with data frames and plots for notebooks."""

import html
import importlib
from collections.abc import Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from msgspec import Struct

from fedeffect.wire.shown import Shown

if TYPE_CHECKING:
    from pandas import DataFrame

    from fedeffect.client.frames import Frames
    from fedeffect.client.plots import Plots


@dataclass(frozen=True, repr=False)
class Result(Shown):
    """`status` is always there. `estimate` and `publication` raise `NotPublished` unless `has_estimate`."""

    @property
    def frame(self) -> "Frames":
        """pandas data frames, such as `result.frame.sites()`."""
        return notebook_module("frames").Frames(self)

    @property
    def plot(self) -> "Plots":
        """Matplotlib plots, such as `result.plot.sites()`."""
        plots = notebook_module("plots")
        return plots.Plots(plots.Paper.of(self))

    def __repr__(self) -> str:
        from fedeffect.console.paper import limits
        from fedeffect.console.wording import interval

        if not self.has_estimate:
            return f"<Study {self.id}: {self.state}{f'. {self.status.reason}' if self.status.reason else ''}>"
        head = f"<Study {self.id}, version {self.publication.version}: {interval(self.estimate.effect)}>"
        guesses = (f"Guess: {each.sentence}" for each in self.publication.guesses)
        warnings = (f"Warning: {warning}" for warning in self.estimate.warnings)
        return "\n".join([head, *limits.notes(self.estimate), *warnings, *guesses])

    def _repr_html_(self) -> str:
        from fedeffect.console.pages import notebook_page

        return framed(notebook_page(self), 720 if self.has_estimate else 320)


def framed(page: str, height: int) -> str:
    """The page in an iframe, so that its style and the notebook's stay apart."""
    style = f"width:100%;height:{height}px;border:0"
    return f'<div><iframe sandbox srcdoc="{html.escape(page)}" style="{style}"></iframe></div>'


def as_frame(records: Iterable[Struct]) -> "DataFrame":
    """A row for each record, such as those of `Client.columns`, `sites` and `studies`."""
    return notebook_module("frames").of_records(records)


def notebook_module(name: str) -> Any:
    try:
        return importlib.import_module(f"fedeffect.client.{name}")
    except ModuleNotFoundError as error:
        raise ModuleNotFoundError(f'{error}. In a clone of fedeffect: pip install ".[notebook]"') from error
