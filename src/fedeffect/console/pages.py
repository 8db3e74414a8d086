"""The console's pages. Each is one HTML document that fetches nothing. Only the form has a script.

They sit side by side under `ROOT` and link to each other relatively, so they work behind any prefix.
"""

import base64
import hashlib
import time
from collections.abc import Mapping, Sequence
from importlib.resources import files
from typing import Any, get_args

import jinja2
import msgspec
from markupsafe import Markup
from msgspec.structs import replace

from fedeffect.combining.estimate.types import Estimate
from fedeffect.console import estimates, exhibits, power, screens, waits, wording
from fedeffect.console import series as compare
from fedeffect.console.columns import Declarations, offered
from fedeffect.console.paper import contents, patients
from fedeffect.console.paper.answer import Paper
from fedeffect.console.paper.methods import References, methods
from fedeffect.console.paper.protocol import protocol
from fedeffect.console.pseudonyms import Pseudonyms, chooses_sites, without_labels_of_sites
from fedeffect.study.model import Study
from fedeffect.study.spelling import some_of
from fedeffect.wire import api, network_api, study_api
from fedeffect.wire.shown import Shown

ROOT = "/console/"
PAGES = ("", "study", "version", "series", "sites", "columns")

_SHEETS = (files(__package__) / "templates" / name for name in ("style.css", "forms.css"))
_STYLE = "".join(sheet.read_text(encoding="utf-8") for sheet in _SHEETS)
_SCRIPT = (files(__package__) / "templates" / "form.js").read_text(encoding="utf-8")
_STYLE_HASH, _SCRIPT_HASH = (
    base64.b64encode(hashlib.sha256(text.encode()).digest()).decode() for text in (_STYLE, _SCRIPT)
)
_LIMITS = "default-src 'none'; img-src data:; base-uri 'none'; form-action 'self'; frame-src 'self'"
_POLICY = f"{_LIMITS}; style-src 'sha256-{_STYLE_HASH}'"
"""Only a page names its own style's hash, since a gateway puts its headers on other releases' pages too."""
_FORM_SCRIPT = f"script-src 'sha256-{_SCRIPT_HASH}'"

HEADERS = {
    "Content-Type": "text/html; charset=utf-8",
    "Content-Security-Policy": (
        f"{_LIMITS}; {_FORM_SCRIPT}; style-src 'unsafe-inline'; frame-ancestors 'self'"
    ),
    "Cache-Control": "no-store",
    "Referrer-Policy": "same-origin",  # with none at all, a form's Origin would be null
    "X-Content-Type-Options": "nosniff",
}

_templates = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
    auto_reload=False,
    extensions=["jinja2.ext.do"],
)
_templates.globals.update(
    w=wording,
    waits=waits,
    some_of=some_of,
    colours=exhibits.COLOURS,
    exhibits=exhibits,
    protocol=protocol,
    compare=compare,
    power=power,
    screens=screens,
    estimates=estimates,
    tables=patients,
    style=Markup(_STYLE),
    policy=_POLICY,
    form_policy=f"{_POLICY}; {_FORM_SCRIPT}",
    form_script=Markup(_SCRIPT),
)


def queue_page(
    listing: study_api.Listing,
    filters: Mapping[str, str],
    lacking: Mapping[str, Sequence[str]],
    series: Mapping[str, Mapping[api.State, int]] | None = None,
) -> str:
    """`filters` may hold `state`, `owner` and a search, `q`. `lacking` has each result's missing sites, and
    `series` the states of the studies for which one row stands."""
    values = {"states": get_args(api.State), "now": time.time(), "series": series or {}}
    return render("queue", live=True, listing=listing, filters=filters, lacking=lacking, **values)


def sites_page(sites: network_api.Sites, health: network_api.Health) -> str:
    members = sorted(sites.sites, key=waits.concern, reverse=True)
    ordered = sorted(members, key=lambda site: site.state == "withdrawn")
    return render("sites", sites=ordered, health=health)


def columns_page(declarations: Declarations) -> str:
    return render("columns", columns=offered(declarations))


def version_page(status: study_api.Status, version: int) -> str:
    """A page that says whether there is a newer version than the one that a reader has open."""
    return render("version", status=status, version=version)


def study_page(shown: bytes, definition: Mapping[str, Any]) -> str:
    """A study's progress or result, from the answers to `routes.SHOW` and `routes.DEFINITION`."""
    return _study(Shown(shown), msgspec.convert(definition, Study), live=True)


def report_page(
    shown: Shown,
    study: Study,
    *,
    hide_names: bool = False,
    others: Sequence[str] = (),
    siblings: Sequence[Estimate] = (),
) -> str:
    """The result page as a file that stands alone. Raises `NotPublished` if there is no estimate.

    `others` are the network's sites by size, whose names are hidden even if they are not in the study.
    `siblings` are the estimates of its series, by which the sites are numbered.
    """
    parts = (shown.status, study, shown.estimate, shown.publication)
    if hide_names:
        status = replace(shown.status, title="") if chooses_sites(study) else shown.status
        pseudonyms = Pseudonyms([*siblings, shown.estimate], others, [study], [status.title])
        parts = pseudonyms.apply((status, *parts[1:]))
    return _result(Paper(*parts), live=False, names_hidden=hide_names)


def series_page(
    series: study_api.Series,
    view: estimates.View = estimates.UNCHOSEN,
    table: exhibits.TextTable | None = None,
    *,
    live: bool = True,
) -> str:
    """A screen that has been `lightened` needs its `table` of every estimate."""
    shown, arm = screens.with_one_arm(series, view.arm)
    parts = {"series": series, "shown": shown, "arm": arm, "written": (), "references": ()}
    return render("series", names_hidden=False, live=live, view=view, table=table, **parts)


def series_report(
    series: study_api.Series,
    studies: Mapping[str, tuple[Shown, Study]],
    hidden: Sequence[str] | None,
    siblings: Sequence[Estimate] = (),
) -> str:
    """A series' report, with each estimate's methods. To hide names, give every site's as `hidden`.

    That and `siblings` are as for `report_page`.
    """
    parts = [
        (name, shown.status, study, shown.estimate, shown.publication)
        for name, (shown, study) in studies.items()
    ]
    if hidden is not None:
        definitions = [study for _, study in studies.values()]
        series, names = without_labels_of_sites(series, definitions)
        parts = [(names.get(part[0], part[0]), *part[1:]) for part in parts]
        estimates = [*siblings, *(shown.estimate for shown, _ in studies.values())]
        pseudonyms = Pseudonyms(estimates, hidden, definitions, [series.title, *names.values()])
        series, parts = pseudonyms.apply(series), [*map(pseudonyms.apply, parts)]
    cite = References()
    written = [
        (name, status.study, study, methods(Paper(status, study, estimate, publication), study, cite))
        for name, status, study, estimate, publication in parts
    ]
    values = {"series": series, "shown": series, "arm": None, "written": written, "references": cite}
    return render("series", names_hidden=hidden is not None, live=False, table=None, **values)


def figure_file(exhibit: exhibits.Exhibit) -> str:
    """As SVG, in which no control character is allowed."""
    macros: Any = _templates.get_template("plots.html").module
    return wording.plain(macros.drawing(exhibit))


def notebook_page(shown: Shown) -> str:
    return _study(shown, None, live=False)


def forwarding_page(address: str) -> str:
    return Markup('<meta http-equiv="refresh" content="0;url={0}"><a href="{0}">fedeffect</a>').format(
        address
    )


def _study(shown: Shown, study: Study | None, *, live: bool) -> str:
    if not shown.has_estimate:
        return render("study", status=shown.status, totals=shown.totals, study=study, live=live)
    return _result(Paper.of(shown, study), live=live)


def _result(paper: Paper, *, live: bool, names_hidden: bool = False) -> str:
    cite = References()
    return render(
        "result",
        paper=paper,
        status=paper.status,
        study=paper.study,
        e=paper.estimate,
        publication=paper.publication,
        sections=contents.sections(paper),
        paragraphs=methods(paper, paper.study, cite) if paper.study else {},
        references=cite,
        names_hidden=names_hidden,
        live=live,
    )


def render(template: str, *, live: bool = True, **values: object) -> str:
    return _templates.get_template(f"{template}.html").render(live=live, **values)
