"""What can be done with a study: end it, download it, or get its effect for a kind of patient."""

import csv
import tempfile
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

import tomli_w
from aiohttp import web

from fedeffect.client.client import Client
from fedeffect.client.console.visit import Handlers, Visit, attachment, go_to, page
from fedeffect.combining.estimate.types import Interval
from fedeffect.console import pages
from fedeffect.console.downloads import files
from fedeffect.console.paper.answer import Paper
from fedeffect.study.derived import behind
from fedeffect.study.omop.columns import SEX, SEXES
from fedeffect.study.roles import formulas, named
from fedeffect.study.writing import as_written
from fedeffect.wire import routes
from fedeffect.wire.endpoint import Rejected

_REPORTS = {"report.html": False, "report-without-names.html": True}
"""Whether each hides the hospitals' names."""


class Acting:
    def __init__(self, client: Client) -> None:
        self._client = client

    def handlers(self) -> Handlers:
        return {
            ("GET", "cancel"): partial(self._confirm, "cancel"),
            ("POST", "cancel"): self._cancel,
            ("GET", "close"): partial(self._confirm, "close"),
            ("POST", "close"): self._close,
            ("GET", "downloads"): self._downloads,
            ("POST", "downloads"): self._bundle,
            ("GET", "download"): self._download,
            ("GET", "predict"): self._predict,
            ("POST", "predict"): self._predict,
        }

    def _confirm(self, action: str, visit: Visit) -> web.Response:
        calls = self._client.series if visit.is_series else self._client
        status = calls.show(visit.id).status
        return page(pages.render("confirm", action=action, status=status, visit=visit))

    def _cancel(self, visit: Visit) -> web.Response:
        (self._client.series if visit.is_series else self._client).cancel(visit.id)
        return go_to("study", id=visit.id)

    def _close(self, visit: Visit) -> web.Response:
        (self._client.series if visit.is_series else self._client).close(visit.id)
        return go_to("study", id=visit.id)

    def _downloads(self, visit: Visit) -> web.Response:
        shown = self._client.show(visit.id, version=visit.version)
        html = pages.render(
            "downloads",
            status=shown.status,
            version=shown.publication.version,
            files=files(shown, self._client.definition(visit.id)),
            exports=self._client.call(routes.EXPORTS, study=visit.id).exports,
        )
        return page(html)

    def _download(self, visit: Visit) -> web.Response:
        client, name = self._client, visit.query.get("file", "")
        saved_as = f"{visit.id}-{name}"
        if name in _REPORTS:
            report = (
                client.series.report if visit.is_series else partial(client.report, version=visit.version)
            )
            return _written(saved_as, partial(report, visit.id, hide_names=_REPORTS[name]))
        if name == "estimates.csv" and visit.is_series:
            return _written(saved_as, partial(client.series.export, visit.id))
        study = client.definition(visit.id)
        if name == "study.toml":
            return attachment(saved_as, tomli_w.dumps(as_written(study)).encode())
        offered = files(client.show(visit.id, version=visit.version), study)
        if name not in offered:
            raise Rejected(404, "This study has no such file.")
        return attachment(saved_as, offered[name].text().encode())

    def _bundle(self, visit: Visit) -> web.Response:
        return _written(
            f"{visit.id}-bundle.zip", partial(self._client.export, visit.id, version=visit.version)
        )

    def _predict(self, visit: Visit) -> web.Response:
        shown = self._client.show(visit.id, version=visit.version)
        study = self._client.definition(visit.id)
        read = [column for role, column in named(study) if role in ("modifier", "subgroup")]
        in_place = {name: each for name, each in formulas(study).items() if name not in (study.derived or ())}
        asked = (name for column in read for name in behind(column, in_place) if name not in in_place)
        patient = {column: visit.posted.get(f"patient.{column}", "") for column in asked}
        html = pages.render(
            "predict",
            status=shown.status,
            paper=Paper.of(shown, study),
            patient=patient,
            levels={SEX: SEXES}
            if study.is_omop
            else {each.name: each.levels for each in self._client.columns()},
            site=visit.posted.get("site"),
            answer=self._effect(visit, patient) if visit.posted else None,
        )
        return page(html)

    def _effect(self, visit: Visit, patient: Mapping[str, str]) -> Interval | str:
        """The patient is read from a file, as by `fedeffect predict`, so that text has the same meaning."""
        from fedeffect.client.profiles import answers, read_profiles  # no other page needs Arrow
        from fedeffect.combining.bundle import read_bundle

        with tempfile.TemporaryDirectory() as folder:
            self._client.export(visit.id, Path(folder, "bundle"), version=visit.version)
            bundle = read_bundle(Path(folder, "bundle"))
            profile = Path(folder, "patient.csv")
            with profile.open("w", encoding="utf-8", newline="") as file:
                csv.writer(file).writerows([patient, patient.values()])
            try:
                return answers(bundle, read_profiles(profile, bundle), visit.posted.get("site"))[0]
            except ValueError as error:
                column, is_unreadable, _ = str(error).partition(f" of {profile}")
                return (
                    f"{column} cannot be read. Write 1234.5, or 2023-12-31." if is_unreadable else str(error)
                )


def _written(name: str, write: Callable[[Path], object]) -> web.Response:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "download").with_suffix(Path(name).suffix)
        write(path)
        return attachment(name, path.read_bytes())
