"""Series of studies from Python: `client.series.run("series.toml").frame()`."""

import math
import re
import secrets
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import cache
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import msgspec

from fedeffect.client import series_table
from fedeffect.client.connection import Connection
from fedeffect.client.documents import document_of
from fedeffect.client.result import Result, framed, notebook_module
from fedeffect.study.spelling import unknown
from fedeffect.support.disk import write_text
from fedeffect.wire import api, routes, study_api
from fedeffect.wire.endpoint import Rejected
from fedeffect.wire.shown import NotPublished

if TYPE_CHECKING:
    from matplotlib.axes import Axes
    from pandas import DataFrame

    from fedeffect.client.client import Client, File

SeriesLike: TypeAlias = str | PathLike[str] | Mapping[str, Any]

_FETCHED_AT_ONCE = 100  # results


class _Results(Mapping[str, Result]):
    """Each is fetched when it is first read, at the version that the table shows."""

    def __init__(self, client: "Client", status: study_api.Series) -> None:
        self._members = {member.name: member for member in status.members if member.state != "unsubmitted"}
        self._fetch = cache(lambda study, version: client.show(study, version=version or None))

    def __getitem__(self, name: str) -> Result:
        return self._fetch(self._members[name].study, self._members[name].version)

    def __contains__(self, name: object) -> bool:
        return name in self._members

    def __iter__(self) -> Iterator[str]:
        return iter(self._members)

    def __len__(self) -> int:
        return len(self._members)


@dataclass(frozen=True, repr=False)
class SeriesResult:
    """`status` is the comparison table. `series["main"]` is one member's own result.

    In a series of over 100 studies, each of those is fetched when it is first read, so keep the client open.
    """

    status: study_api.Series
    results: Mapping[str, Result]

    @property
    def id(self) -> str:
        return self.status.series

    @property
    def state(self) -> api.MemberState:
        return self.status.state

    @property
    def has_estimate(self) -> bool:
        return not self.status.dry_run and any(member.version for member in self.status.members)

    def __getitem__(self, name: str) -> Result:
        if name not in self.results:
            raise KeyError(unknown("study", name, self.results))
        return self.results[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self.results)

    def frame(self) -> "DataFrame":
        """A row for each study. For a screen, it is the same as `table`."""
        if self.status.members[0].pair and not self.status.dry_run:
            return self.table()
        return notebook_module("frames").of_series(self.status)

    def table(self) -> "DataFrame":
        """A row for each outcome, secondary outcome and negative control of each study."""
        notebook_module("frames")  # which says how to install pandas
        return series_table.in_arrow(self.status).to_pandas()

    def plot(self) -> "list[Axes]":
        """A forest plot for each measure of effect, in one figure. For a screen, its heat map."""
        return notebook_module("plots").of_series(self.status)

    def json(self) -> bytes:
        """The comparison, with each study's whole result as its `result`, and the rows of `table`."""
        table = msgspec.to_builtins(self.status)
        for member in table["members"]:
            result = self.results.get(member["name"])
            member["result"] = result and msgspec.Raw(b"".join(result.in_full()))
        return msgspec.json.encode(table | {"table": list(series_table.rows(self.status))})

    def __repr__(self) -> str:
        from fedeffect.console.series import outcome

        lines = (f"{member.name}: {outcome(member)}" for member in self.status.members)
        return "\n".join([f"<Series {self.id}: {self.state}>", *lines])

    def _repr_html_(self) -> str:
        from fedeffect.console.pages import series_page

        return framed(series_page(self.status, live=False), 720)


class SeriesCalls:
    """A client's calls for a series or a screen. Their arguments are those of the `Client`'s own.

    A new series is a file's path or a dictionary. One that was submitted is its id or its `SeriesResult`.

    Example:
        >>> series = client.series.run("series.toml")
        >>> comparison, main = series.frame(), series["main"].estimate
    """

    def __init__(self, client: "Client", connection: Connection) -> None:
        self._client = client
        self._connection = connection

    def run(self, series: SeriesLike, *, key: str | None = None, progress: bool = True) -> SeriesResult:
        """Submit it and wait. One study's failure raises nothing, and shows in its row."""
        return self.wait(self.submit(series, key=key), progress=progress)

    def dry_run(self, series: SeriesLike, *, progress: bool = True) -> SeriesResult:
        """Count each study's cohort, without fitting anything."""
        return self.wait(self.submit(series, dry_run=True), progress=progress)

    def submit(self, series: SeriesLike, *, key: str | None = None, dry_run: bool = False) -> SeriesResult:
        """Queue every study. Repeating a `key` queues only the studies that the earlier call did not."""
        from fedeffect.study.series import check_series

        document = document_of(series)
        check_series(document)
        key = secrets.token_hex(16) if key is None else key
        submission = study_api.Submission(key=key, study=document, dry_run=dry_run)
        return self._with_results(self._client.call(routes.SUBMIT_SERIES, submission))

    def show(self, series: str | SeriesResult) -> SeriesResult:
        """The series as it stands now."""
        return self._with_results(self._status(series))

    def wait(
        self,
        series: str | SeriesResult,
        *,
        timeout_s: float = math.inf,
        progress: bool | Callable[[study_api.Series], None] = True,
    ) -> SeriesResult:
        """Wait until none of its studies is pending. A `TimeoutError` leaves them running."""
        if progress is True:
            from fedeffect.client.progress import Steps

            with Steps() as steps:
                return self.wait(series, timeout_s=timeout_s, progress=steps.follow_series)
        deadline = time.monotonic() + timeout_s
        patiently = self._connection.despite_restarts
        while (status := patiently(lambda: self._status(series, brief=True), deadline)).state == "pending":
            watch = (lambda _, status=status: progress(status)) if progress else False
            first = next(member.study for member in status.members if member.state == "pending")
            self._client.wait(first, timeout_s=max(deadline - time.monotonic(), 0), progress=watch)
        return patiently(lambda: self.show(series), deadline)

    def cancel(self, series: str | SeriesResult) -> SeriesResult:
        """Stop its pending studies. Those that have published are kept."""
        return self._each(series, "pending", self._client.cancel)

    def close(self, series: str | SeriesResult) -> SeriesResult:
        """Make each published study's latest version its last."""
        return self._each(series, "published", self._client.close)

    def export(self, series: str | SeriesResult, out: "File") -> list[Path]:
        """A bundle for each estimate, beside `out`: `x.zip` gives `x-1-main.zip`, and so on.

        If `out` ends in `.csv` or `.parquet`, it gets the table of every estimate instead.
        """
        shown, out, written = self._estimated(series), Path(out), []
        if series_table.names_a_table(out):
            series_table.write(shown.status, out.expanduser())
            return [out]
        for number, member in enumerate(shown.status.members, 1):
            if member.name in shown.results and (result := shown[member.name]).has_estimate:
                name = "-".join(re.findall(r"\w+", member.name))[:60]
                written.append(out.with_name(f"{out.stem}-{number}-{name}{out.suffix}"))
                self._client.export(result, written[-1])
        return written

    def report(self, series: str | SeriesResult, out: "File", *, hide_names: bool = False) -> None:
        """Write the comparison, and each study's methods and digest, as one self-contained HTML file."""
        from fedeffect.client.hiding import by_size, first_estimates
        from fedeffect.console.pages import series_report

        shown = self._estimated(series)
        results = {name: result for name, result in shown.results.items() if result.has_estimate}
        studies = {name: (result, self._client.definition(result)) for name, result in results.items()}
        if hide_names:
            siblings = first_estimates(self._client, shown.id)
            page = series_report(shown.status, studies, by_size(self._client), siblings)
        else:
            page = series_report(shown.status, studies, None)
        write_text(Path(out).expanduser(), page)

    def _status(self, series: str | SeriesResult, *, brief: bool = False) -> study_api.Series:
        id = series if isinstance(series, str) else series.id
        return self._client.call(routes.SHOW_SERIES, None, {"brief": "true"} if brief else None, series=id)

    def _with_results(self, status: study_api.Series) -> SeriesResult:
        results = _Results(self._client, status)
        return SeriesResult(status, results if len(results) > _FETCHED_AT_ONCE else dict(results))

    def _estimated(self, series: str | SeriesResult) -> SeriesResult:
        shown = self.show(series) if isinstance(series, str) else series
        if not shown.has_estimate:
            state = "a dry run" if shown.status.dry_run else shown.state
            raise NotPublished(f"Series {shown.id} has no estimate: it is {state}.")
        return shown

    def _each(self, series: str | SeriesResult, state: str, act: Callable[[str], object]) -> SeriesResult:
        for member in self._status(series, brief=True).members:
            try:
                if member.state == state:
                    act(member.study)
            except Rejected as error:
                if error.status != 409:  # it has published meanwhile
                    raise
        return self.show(series)
