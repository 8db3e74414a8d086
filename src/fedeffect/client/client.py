"""An analyst's calls. Each goes to whichever coordinator answers, and is safe to repeat.

What needs NumPy or Jinja is imported where it is used, so that `fedeffect show` starts quickly.
"""

import math
import secrets
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from os import PathLike
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self, TypeAlias

import msgspec

from fedeffect.client.connection import Connection
from fedeffect.client.documents import document_of
from fedeffect.client.result import Result
from fedeffect.client.series import SeriesCalls
from fedeffect.identity.home import Home
from fedeffect.study.model import Study
from fedeffect.support.disk import write_text
from fedeffect.wire import api, network_api, routes, study_api
from fedeffect.wire.dial import Body, Query, Unreachable

if TYPE_CHECKING:
    from pandas import DataFrame

File: TypeAlias = str | PathLike[str]
StudyLike: TypeAlias = File | Mapping[str, Any] | Study
"""A study file's path, its keys as a dictionary, or a `Study`."""
Named: TypeAlias = str | Result | study_api.Status
"""A study's id, or anything that carries it."""
Watcher: TypeAlias = Callable[[study_api.Status], None]

WATCH_EVERY_S = 0.25  # between updates of progress, by judgement: smooth enough, for few calls


class StudyFailed(Exception):
    """The study ended without an estimate. `result.status.reason` says why."""

    def __init__(self, result: Result) -> None:
        super().__init__(f"Study {result.id} {result.state}. {result.status.reason or ''}".strip())
        self.result = result


class Client:
    """A connection to a network. Use it in a `with` block, or call `disconnect` when you have finished.

    Where a call takes a `study` that was already submitted, give its id, its `Result` or its status.

    Args:
        home: The folder with your credentials, as `fedeffect enrol` or `fedeffect up` made it.
        patience_s: How long a call keeps trying to reach a majority of coordinators.

    Raises:
        Rejected: From any call, if the network says no: to an unknown column or id, for example.
        Unreachable: From any call, once `patience_s` has passed.
    """

    def __init__(self, home: File, *, patience_s: float = 10.0) -> None:
        self._connection = Connection(Home(Path(home).expanduser()), patience_s)

    @property
    def series(self) -> SeriesCalls:
        """The same calls, for a file with [outcomes] or [variants]."""
        return SeriesCalls(self, self._connection)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *error: object) -> None:
        self.disconnect()

    def disconnect(self) -> None:
        """Close the connections. Studies that are running go on."""
        self._connection.close()

    def run(self, study: StudyLike, *, key: str | None = None, progress: bool = True) -> Result:
        """Submit a study and wait for its estimate.

        Args:
            study: A study file's path, or a dictionary with the same keys.
            key: As for `submit`.
            progress: Whether to show progress bars on standard error.

        Raises:
            StudyError: If the study is wrong in itself. The message names the key.
            StudyFailed: If it ends without an estimate.

        Example:
            >>> result = client.run("study.toml")
            >>> effect = result.estimate.effect  # with .estimate, .low and .high
            >>> warnings = result.estimate.warnings  # read these before quoting it
        """
        return _published(self.wait(self.submit(study, key=key), progress=progress))

    def dry_run(self, study: StudyLike, *, progress: bool = True) -> Result:
        """Check a study and count each site's cohort, without fitting anything. The arguments are `run`'s.

        Example:
            >>> counted = client.dry_run("study.toml")
            >>> by_site, in_all = counted.frame.counts(), counted.totals
        """
        return _published(self.wait(self.submit(study, dry_run=True), progress=progress))

    def submit(self, study: StudyLike, *, key: str | None = None, dry_run: bool = False) -> Result:
        """Queue a study, and return at once with a result that is usually still pending.

        Args:
            study: A study file's path, or a dictionary with the same keys.
            key: Any name that you choose. Submitting with it again returns the first study, and queues none.
            dry_run: Whether only to count the cohort.

        Example:
            >>> queued = client.submit("study.toml", key="first-look")
            >>> result = client.wait(queued)
        """
        from fedeffect.study.parse import parse_study

        checked = parse_study(document_of(study))
        submission = study_api.Submission(
            key=secrets.token_hex(16) if key is None else key,
            study=msgspec.to_builtins(checked),
            dry_run=dry_run,
        )
        status = self.call(routes.SUBMIT, submission)
        return self.show(status) if status.state == "published" else Result(msgspec.json.encode(status))

    def show(self, study: Named, *, version: int | None = None) -> Result:
        """The study as it stands now: its latest acknowledged estimate, or an explicit pending state.

        Args:
            version: An earlier version to show, counting from 1. A site that answers late adds a version.
        """
        return self._show(study, {"version": version})

    def wait(
        self,
        study: Named,
        *,
        after: int | None = None,
        timeout_s: float = math.inf,
        progress: bool | Watcher = True,
    ) -> Result:
        """Wait until a study is no longer pending. One that failed or was cancelled raises nothing.

        Args:
            after: A version. The wait then goes on until there is a later one, or the study is closed.
            timeout_s: The longest wait.
            progress: Whether to show progress bars, or a function that gets the status a few times a second.

        Raises:
            TimeoutError: After `timeout_s`. The study goes on running.
        """
        if progress is True:
            from fedeffect.client.progress import Steps

            with Steps() as steps:
                return self.wait(study, after=after, timeout_s=timeout_s, progress=steps.follow)
        deadline = time.monotonic() + timeout_s
        hold_s = WATCH_EVERY_S if progress and after is None else api.MAX_WAIT_S
        look = partial(self._connection.despite_restarts, partial(self._show, study, {"wait_s": 0}), deadline)
        result = look()
        while True:
            status = result.status
            awaited = after is not None and status.versions <= after and not status.closed
            if not (status.state == "pending" or (status.state == "published" and awaited)):
                return result
            if progress:
                progress(status)
            if time.monotonic() >= deadline:
                raise TimeoutError(f"Study {status.study} is still running after {timeout_s:g} seconds.")
            wait_s = max(0.0, min(hold_s, deadline - time.monotonic()))
            try:
                result = self._show(study, {"wait_s": wait_s, "after": after})
            except Unreachable:
                if time.monotonic() > deadline:
                    raise
                result = look()  # restarts may cut every held call, so only this shows an outage

    def studies(
        self, *, owner: str | None = None, state: api.State | None = None
    ) -> Iterator[study_api.Status]:
        """The status of every study, newest first. Pages are fetched as they are needed.

        Args:
            owner: Only this analyst's.
            state: Only those that are "pending", "published", "failed" or "cancelled".

        Example:
            >>> titles = [status.title for status in client.studies(state="published")]
        """
        query: dict[str, str | int | None] = {"owner": owner, "state": state, "limit": 100}
        while True:
            listing = self.call(routes.LIST, query=query)
            yield from listing.studies
            if listing.before is None:
                return
            query["before"] = listing.before

    def cancel(self, study: Named) -> study_api.Status:
        """Stop a pending study, at the sites too."""
        return self.call(routes.CANCEL, study=_id(study))

    def close(self, study: Named) -> study_api.Status:
        """Make a published study's latest version its last: late sites no longer add to it."""
        return self.call(routes.CLOSE, study=_id(study))

    def columns(self) -> tuple[network_api.OfferedColumn, ...]:
        """The columns that sites offer, with their kinds and the sites that lack them.

        Example:
            >>> offered = as_frame(client.columns())
        """
        return self.call(routes.COLUMNS).columns

    def concepts(self, words: str = "") -> tuple[network_api.Concept, ...]:
        """The commonest OMOP concepts whose id, name and domain hold all these `words`."""
        return self.call(routes.CONCEPTS, query={"search": words}).concepts

    def sites(self) -> tuple[network_api.SiteHealth, ...]:
        """Each site's state, pace and backlog."""
        return self.call(routes.SITES).sites

    def health(self) -> network_api.Health:
        """The coordinators' health, as one that has just reached a majority sees it."""
        return self.call(routes.COORDINATORS)

    def definition(self, study: Named) -> Study:
        """The study as it was submitted."""
        return msgspec.convert(self.call(routes.DEFINITION, study=_id(study)), Study)

    def export(self, study: Named, out: File, *, version: int | None = None) -> None:
        """Write a bundle for `fedeffect audit`. For the study's owner and auditors only, and logged.

        Args:
            out: The file to write.
            version: By default, a `Result` stands for its own version, and an id for the latest.
        """
        query = {"version": _version(study, version)}
        self._connection.run(
            self._connection.dialler.download(routes.BUNDLE, Path(out).expanduser(), query, study=_id(study))
        )

    def report(
        self, study: Named, out: File, *, version: int | None = None, hide_names: bool = False
    ) -> None:
        """Write the result page as one self-contained HTML file.

        Args:
            out: The file to write.
            version: As for `export`.
            hide_names: Whether to call the hospitals Site 1, Site 2 and so on, in order of size.
        """
        from fedeffect.client.hiding import by_size, first_estimates
        from fedeffect.console.pages import report_page

        result = self.show(study, version=_version(study, version))
        definition = self.definition(study)
        if hide_names:
            siblings = first_estimates(self, result.status.series) if result.status.series else []
            page = report_page(result, definition, hide_names=True, others=by_size(self), siblings=siblings)
        else:
            page = report_page(result, definition)
        write_text(Path(out).expanduser(), page)

    def predict(
        self, study: Named, profiles: "DataFrame", *, site: str | None = None, version: int | None = None
    ) -> "DataFrame":
        """The effect for given patients. It is computed here from the bundle, so the profiles go nowhere.

        Args:
            profiles: A row for each patient, with a column for each of the study's modifiers.
            site: The hospital whose effect is wanted. By default, it is the network's.
            version: As for `export`.

        Returns:
            The profiles, with the columns `estimate`, `low` and `high` added. Those are blank, with a
            warning that says why, for a profile that is unlike any patient in the study.

        Example:
            >>> effects = client.predict(result, pd.DataFrame({"age": [50, 65, 80]}))
        """
        from fedeffect.client.frames import with_effects
        from fedeffect.combining.bundle import read_bundle

        with tempfile.TemporaryDirectory() as folder:
            self.export(study, path := Path(folder, "bundle"), version=version)
            return with_effects(read_bundle(path), profiles, site)

    def call(
        self, route: routes.Route, body: Body = None, query: Query | None = None, **parts: str | int
    ) -> Any:
        """Any call in `fedeffect.wire.routes`, with the `parts` of its path by name."""
        return self._connection.run(self._connection.dialler.call(route, body, query or {}, **parts))

    def _show(self, study: Named, query: Query) -> Result:
        return Result(
            self._connection.run(self._connection.dialler.fetch(routes.SHOW, None, query, study=_id(study)))
        )


def _id(study: Named) -> str:
    if isinstance(study, str):
        return study
    return study.id if isinstance(study, Result) else study.study


def _version(study: Named, version: int | None) -> int | None:
    """The version to fetch.

    A `Result` stands for its own, though a late site may have added another since.
    """
    if version is None and isinstance(study, Result) and study.has_estimate:
        return study.publication.version
    return version


def _published(result: Result) -> Result:
    if result.state != "published":
        raise StudyFailed(result)
    return result
