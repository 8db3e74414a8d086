"""The pages that lead from a question to a submitted study. Drafts are kept until the console stops.

Each press of a button makes a new revision of a draft, at an address of its own: DRAFT-REVISION. A page's
controls never change, so the browser's Back shows the study as it was.
"""

import hashlib
import secrets
import tempfile
import threading
from dataclasses import replace
from pathlib import Path

import msgspec
import tomli_w
from aiohttp import web
from cachetools import LRUCache

from fedeffect.client.client import Client
from fedeffect.client.console.visit import Handlers, Visit, attachment, go_to, page
from fedeffect.console import pages
from fedeffect.console.form import concepts, layout, values
from fedeffect.console.form.faults import field_at_fault
from fedeffect.console.form.fields import Texts, without_entry
from fedeffect.console.form.naming import Naming
from fedeffect.console.form.page import Draft, form_page
from fedeffect.study.changes import REMOVED
from fedeffect.study.meanings import table_in
from fedeffect.study.model import StudyError
from fedeffect.study.parse import read_document
from fedeffect.study.series import SECTIONS, check_series, is_series
from fedeffect.study.writing import as_written
from fedeffect.wire import routes
from fedeffect.wire.dial import Rejected, Unreachable

MAX_REVISIONS = 5000  # a judgement: far more than one person makes in a day


class Defining:
    def __init__(self, client: Client, role: str) -> None:
        self._client = client
        self._role = role
        self._drafts: LRUCache[str, Draft] = LRUCache(MAX_REVISIONS)
        self._unsubmitted: dict[str, str] = {}
        """The latest revision of each draft that has changed since it was last submitted."""
        self._lock = threading.Lock()

    def handlers(self) -> Handlers:
        return {
            ("GET", "new"): self._start,
            ("POST", "new"): self._upload,
            ("GET", "form"): lambda visit: page(form_page(*self._draft(visit))),
            ("POST", "form"): self._press,
            ("GET", "counted"): self._counted,
            ("POST", "counted"): self._submit_counted,
        }

    def _start(self, visit: Visit) -> web.Response:
        if "id" in visit.query:
            document = self._file(visit)
            return self._open(document, values.design_in(document), is_variant="variant" in visit.query)
        if (design := visit.query.get("design", "")) in layout.DESIGNS:
            return self._open({} if design in layout.FLAT else {"follow_up": {"horizon": 365}}, design)
        return self._choices()

    def _file(self, visit: Visit) -> values.Document:
        if not visit.is_series:
            return as_written(self._client.definition(visit.id))
        if (file := self._client.call(routes.SERIES_DEFINITION, series=visit.id).file) is None:
            raise Rejected(404, "The network does not have this series' file. Start from one of its studies.")
        return _without_nulls(file)

    def _choices(self, fault: str = "") -> web.Response:
        has_columns = bool(self._client.columns())
        has_omop = not has_columns or bool(self._client.concepts())
        designs = {
            name: each
            for name, each in layout.DESIGNS.items()
            if (has_columns if name in layout.FLAT else has_omop)
        }
        with self._lock:
            drafts = {id: self._drafts[id] for id in self._unsubmitted.values() if id in self._drafts}
        return page(pages.render("new", designs=designs, drafts=drafts, role=self._role, fault=fault))

    def _upload(self, visit: Visit) -> web.Response:
        studies = [name for name in visit.files if not name.lower().endswith(".json")]
        if len(studies) != 1:
            return self._choices("Choose one study file, with any concept sets that it names.")
        with tempfile.TemporaryDirectory() as folder:
            try:
                for name, content in visit.files.items():
                    Path(folder, name).write_bytes(content)
                document = read_document(Path(folder, studies[0]))
            except (StudyError, OSError) as error:
                return self._choices(str(error).replace(f"{folder}/", ""))
        return self._open(document, values.design_in(document))

    def _open(self, document: values.Document, design: str, *, is_variant: bool = False) -> web.Response:
        columns = self._client.columns()
        sites = [site.site for site in self._client.sites() if site.state not in ("withdrawn", "revoked")]
        draft = Draft(design, values.to_texts(document, design), columns, sites, is_variant)
        draft.once_used = concepts.in_use(draft.texts)
        draft.naming = Naming(document)
        draft.titles = self._titles(draft.texts)
        id = _new_revision(secrets.token_hex(16))
        self._keep(id, draft)
        return go_to("form", draft=id)

    def _titles(self, texts: Texts) -> dict[str, str]:
        """The names of the concepts in the question's own sets. Each takes a search."""
        sets = concepts.defined("concepts", texts)
        names = (name for key in concepts.QUESTION_FIELDS for name in values.lines(texts.get(key, "")))
        held = (sets[name] for name in names if name in sets)
        ids = {id for prefix in held for id in concepts.included(prefix, texts)[: concepts.MOST_NAMED]}
        return {str(each.id): each.name for id in ids for each in self._client.concepts(id) if each.name}

    def _press(self, visit: Visit) -> web.Response:
        """Any button of the form. Whatever comes of it, what was typed is kept."""
        id, before = self._draft(visit)
        id, texts = _new_revision(id), dict(visit.posted)
        button, _, subject = texts.pop("do", "").partition(" ")
        texts = _edited(texts, button, subject, before)
        draft = replace(before, texts=texts, faults={}, found={})
        with self._lock:
            self._unsubmitted[_draft_of(id)] = id
        if visit.query.get("design") in (*layout.DESIGNS, layout.AS_TEXT):  # that of the page which was sent
            draft.design = visit.query["design"]
        draft.once_used = before.once_used | concepts.in_use(texts)
        _review(draft, button)
        try:
            if not draft.faults and (response := self._act(id, draft, button)) is not None:
                return response
            self._search(draft)
        except (StudyError, Rejected) as error:
            draft.faults |= {field_at_fault(str(error), texts, draft.design): str(error)}
        except Unreachable:
            draft.faults |= {"": "The network is out of reach. Try again: no study is ever queued twice."}
        finally:
            self._keep(id, draft)
        if button == "enter" and not draft.faults:
            boxes = {concepts.SEARCH + key: key for key in draft.found}
            subject = next((key for box, key in boxes.items() if texts[box] != before.texts.get(box)), "")
            if not boxes:
                return web.Response(status=204)
        return go_to("form", "" if draft.faults else subject.partition(" ")[0], draft=id)

    def _act(self, id: str, draft: Draft, button: str) -> web.Response | None:
        """None leads back to the form."""
        if button not in ("count", "submit", "save", "form", "text"):
            return None
        is_whole = button in ("count", "submit")
        document, draft.faults = values.to_document(draft.texts, draft.design, is_whole=is_whole)
        if draft.faults:
            return None
        if button in ("count", "submit", "save"):
            document = _without_retired(document, draft)
        if button == "save":
            return attachment("study.toml", tomli_w.dumps(document).encode())
        if button == "submit":
            return self._submit(id, document)
        if button == "count":
            dry_run = self._queue(id, document, dry_run=True)
            draft.counted[dry_run] = document
            return go_to("counted", draft=id, id=dry_run)
        draft.design = values.design_in(document) if button == "form" else layout.AS_TEXT
        draft.texts = values.to_texts(document, draft.design)
        return None

    def _search(self, draft: Draft) -> None:
        for key, words in concepts.sought(draft.texts).items():
            draft.found[key] = concepts.offered(key, words, self._client.concepts)
            draft.titles.update({str(each.id): each.name for each in draft.found[key]})

    def _counted(self, visit: Visit) -> web.Response:
        id, _ = self._draft(visit)
        whole = self._client.call(routes.SHOW_SERIES, series=visit.id) if visit.is_series else None
        first = whole.members[0].study if whole else visit.id
        shown, study = self._client.show(first), self._client.definition(first)
        return page(
            pages.render(
                "study", status=shown.status, totals=shown.totals, study=study, whole=whole, draft=id
            )
        )

    def _submit_counted(self, visit: Visit) -> web.Response:
        id, draft = self._draft(visit)
        if visit.id not in draft.counted:
            raise Rejected(404, "That count was not made for this draft.")
        return self._submit(id, draft.counted[visit.id])

    def _submit(self, id: str, document: values.Document) -> web.Response:
        study = self._queue(id, document, dry_run=False)
        with self._lock:
            self._unsubmitted.pop(_draft_of(id), None)
        return go_to("study", id=study)

    def _queue(self, id: str, document: values.Document, *, dry_run: bool) -> str:
        """Its key follows from the draft's content, so only a changed or cancelled study is queued anew."""
        order = [*table_in(document, "arms")]  # which decides each pair's target
        content = msgspec.json.encode([_draft_of(id), document, order, dry_run], order="sorted")
        calls = self._client.series if is_series(document) else self._client
        queued = calls.submit(document, key=hashlib.sha256(content).hexdigest()[:32], dry_run=dry_run)
        while queued.state == "cancelled":
            queued = calls.submit(document, key=f"after-{queued.id}", dry_run=dry_run)
        return queued.id

    def _draft(self, visit: Visit) -> tuple[str, Draft]:
        id = visit.query.get("draft", "")
        with self._lock:
            if id not in self._drafts:
                raise Rejected(404, "The console has no such draft. Begin at New study.")
            return id, self._drafts[id]

    def _keep(self, id: str, draft: Draft) -> None:
        with self._lock:
            self._drafts[id] = draft


def _without_nulls(table: values.Document, is_change: bool = False) -> values.Document:
    """A program may have sent them, but TOML has none. In a variant or an outcome, one takes a key away."""
    kept = {
        key: REMOVED if each is None else each for key, each in table.items() if is_change or each is not None
    }
    return {
        key: _without_nulls(each, is_change or key in SECTIONS) if isinstance(each, dict) else each
        for key, each in kept.items()
    }


def _draft_of(revision: str) -> str:
    return revision.partition("-")[0]


def _new_revision(earlier: str) -> str:
    return f"{_draft_of(earlier)}-{secrets.token_hex(8)}"


def _review(draft: Draft, button: str) -> None:
    """Stops at whatever would make the study other than it reads: an outdated name, or a search left open."""
    document, faults = values.to_document(draft.texts, draft.design, is_whole=False)
    if not faults:
        draft.texts, draft.faults = draft.naming.without_outdated(draft.texts, document)
        document, _ = values.to_document(draft.texts, draft.design, is_whole=False)
        draft.naming = Naming(document)
    if button in ("count", "submit", "save", "text"):
        for key, words in concepts.sought(draft.texts).items():
            draft.faults[key] = f"You typed “{words}”, but chose nothing. Choose a match, or empty the box."


def _without_retired(document: values.Document, draft: Draft) -> values.Document:
    """A set may seem retired only because its name is mistyped, so a faulty study keeps it."""
    texts = concepts.without_retired(draft.once_used, draft.texts)
    if texts == draft.texts:
        return document
    try:
        check_series(document)
    except StudyError:
        return document
    return values.to_document(texts, draft.design)[0]


def _edited(texts: Texts, button: str, subject: str, draft: Draft) -> Texts:
    match button, subject.split():
        case "choose", [key, use, concept] if concept in draft.titles:
            texts.pop(concepts.SEARCH + key, None)
            return concepts.with_concept(texts, key, use, int(concept), draft.titles[concept])
        case "remove", [_, prefix]:
            return without_entry(prefix, texts)
    return texts
