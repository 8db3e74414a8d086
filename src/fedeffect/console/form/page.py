"""A study that is being defined, and its page."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from fedeffect.console import pages
from fedeffect.console.form import concepts, fields, layout, values
from fedeffect.console.form.fields import Among, Field, Texts
from fedeffect.console.form.naming import Naming
from fedeffect.study.omop import charlson
from fedeffect.study.omop.columns import CARE_SITE, DEMOGRAPHICS, GROUPS
from fedeffect.study.spelling import some_of
from fedeffect.wire.network_api import Concept, OfferedColumn


@dataclass
class Draft:
    design: str
    texts: Texts
    columns: Sequence[OfferedColumn]
    sites: Sequence[str]
    is_variant: bool = False
    faults: values.Faults = field(default_factory=dict)
    found: dict[str, list[Concept]] = field(default_factory=dict)
    """By field, the results of its search."""
    titles: dict[str, str] = field(default_factory=dict)
    """By id, the name of each concept that a search has found."""
    counted: dict[str, values.Document] = field(default_factory=dict)
    """By the id of a dry run, the study as it was then."""
    once_used: set[str] = field(default_factory=set)
    """The concept sets that have had a role."""
    naming: Naming = field(default_factory=lambda: Naming({}))

    def offers(self) -> dict[Among, list[str]]:
        own = [name for table in ("lookbacks", "derived") for name in concepts.defined(table, self.texts)]
        optional = [*GROUPS, charlson.NAME]
        covariates = values.lines(self.texts.get("covariates", ""))
        measures = [*concepts.defined("measures", self.texts)]
        of_measures = [*concepts.defined("derived", self.texts)] if measures else []
        return {
            "columns": [*(column.name for column in self.columns), *own],
            "sets": [*concepts.unused(self.texts), *measures, *of_measures],
            "history": [*concepts.unused(self.texts), *own, *optional, CARE_SITE],
            "baseline": [*dict.fromkeys([*DEMOGRAPHICS, *covariates, *own, *optional])],
            "adjusted": covariates,
            "sites": list(self.sites),
        }

    def label(self, control: str) -> str:
        """That of the field to which a control belongs."""
        shown = fields.in_force(layout.fields_of(self.design), self.texts)
        labels = [each.label for each in shown if f"{control}.".startswith(f"{each.key}.")]
        return labels[-1] if labels else "Study file"

    def in_words(self, prefix: str) -> str:
        """The concepts that a set includes."""
        ids = concepts.included(prefix, self.texts)
        return some_of((self.titles.get(id, f"Concept {id}") for id in ids), concepts.MOST_NAMED)

    def touches(self, within: Sequence[Field]) -> bool:
        """Whether a folded section has something to show. Concept sets are shown where they are used."""
        filled = [
            name for name, text in self.texts.items() if text.strip() and not name.startswith("concepts.")
        ]
        keys = tuple(f"{each.key}." for each in within)
        return any(f"{name}.".startswith(keys) for name in (*filled, *self.faults, *self.found))


def form_page(id: str, draft: Draft) -> str:
    return pages.render(
        "form",
        id=id,
        draft=draft,
        offers=draft.offers(),
        concepts=concepts,
        fields=fields,
        layout=layout,
        values=values,
    )
