"""Applies the network's encoding to one site's table."""

from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from msgspec import msgpack, structs

from fedeffect.cohort.flat import unforeseen
from fedeffect.cohort.flat.level_rates import LevelRates
from fedeffect.cohort.flat.rescaling import rescaled
from fedeffect.cohort.profile.next_to_nobody import few_have_a_value
from fedeffect.cohort.profile.sample import PATIENTS, PatientSample
from fedeffect.cohort.vetting import numerals
from fedeffect.cohort.vetting.leaks import Leaks
from fedeffect.cohort.workspace import Workspace
from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary
from fedeffect.disclosure.decisions import counted_by, is_enough, lowered, slack
from fedeffect.exact import lines
from fedeffect.exact.message import sha256
from fedeffect.messages.cohort.conventions import NAMEABLE
from fedeffect.messages.cohort.encoding import Category, Codes, Encoding, Number
from fedeffect.messages.learner.problem import BLANK, CODE_UNIT
from fedeffect.messages.protocol import UNFORESEEN, Limits, NotEstimable
from fedeffect.study.model import Question
from fedeffect.study.roles import reads
from fedeffect.study.seasons import season_term
from fedeffect.study.table import Kind, Labels, Table, Values, is_blank

FEW = 1e-9
"""The share filled that is reported where a column has values in the table, but too few in the cohort."""

_ODD_SHARE = 0.05  # of patients, who may have levels that the network does not expect; a judgement
_NUMBERS_ELSEWHERE = (
    "numbers at other sites. Recode it here; or if they are codes, say so with `type` in dictionary.toml"
)
_UNSEEN = f"no site that answered in time had any. {UNFORESEEN}"


@dataclass(frozen=True)
class Vetted:
    """The faults that vetting found, with which the site can stay in the study."""

    miscoded: frozenset[str]
    """Covariates that the site can still adjust for, though it can form no subgroup on them."""
    unrecorded: frozenset[str]
    """Columns that say no for everyone. The site counts as lacking them."""
    checked: frozenset[str] = frozenset()
    """Columns that the dictionary vouches for at this site, however unlike the others' they are."""
    dictionary: Dictionary = NOTHING_DECLARED


@dataclass(frozen=True)
class Encoder:
    """The network's encoding, with the adjustments that this site's columns need.

    A number in other units, or far beyond the others' range, would land on a few codes and so could not be
    adjusted for. It takes a scale of the site's own instead, and the site is flagged.
    """

    encoding: Encoding
    own: dict[int, Number | None]  # the numbers that are on another scale here. None blanks a column
    odd: tuple[int, ...]  # columns coded unlike the network's
    filled: dict[str, float]  # the share of patients with a value, for each column that a site may lack
    miscoded: frozenset[str]  # covariates on which no subgroup can be formed here
    rates: tuple[LevelRates, ...]  # for each crowded category
    one_sided: frozenset[str] = frozenset()
    """Covariates of which everyone here has the same of two codes. They still place patients in subgroups."""

    @classmethod
    def of(
        cls,
        question: Question,
        encoding: Encoding,
        sample: PatientSample,
        vetted: Vetted,
        limits: Limits,
        workspace: Workspace,
    ) -> "Encoder":
        """Most of the work is the same whatever the subgroups and modifiers, so it is kept."""
        core = structs.replace(question, subgroups={}, modifiers=())
        faults = [sorted(each) for each in (vetted.miscoded, vetted.unrecorded, vetted.checked)]
        key = sha256(msgpack.encode([core, encoding, faults, vetted.dictionary]))
        make = partial(cls._of_covariates, core, encoding, sample, vetted, limits, workspace)
        found = workspace.store.recall(("encoder", key, limits), make)

        study = counted_by(question), question.derived or {}
        odd = set(found.odd)
        for index, column in enumerate(encoding.described):
            if isinstance(column, Category) and column.name in question.modifiers:
                # Its own levels adjust a site as well as the network's would, but mean nothing to others.
                entry = vetted.dictionary.entry(column.name)
                is_declared = column.name in vetted.checked or entry.levels or entry.type == "code"
                if not is_declared and _has_odd_levels(
                    column, sample.read(column.name), limits, (column.name, study)
                ):
                    odd.add(index)
        filled = dict(found.filled)
        for role, name in reads(question):
            if role == "subgroup" and name not in filled:
                filled[name] = _filled(sample.read(name), sample.table.kinds[name], limits, (name, study))
        return replace(found, odd=tuple(sorted(odd)), filled=filled)

    @classmethod
    def _of_covariates(
        cls,
        question: Question,
        encoding: Encoding,
        sample: PatientSample,
        vetted: Vetted,
        limits: Limits,
        workspace: Workspace,
    ) -> "Encoder":
        own: dict[int, Number | None] = {}
        one_sided = set()
        odd, filled, leaks = set(), {}, Leaks(question, sample, limits)
        study = counted_by(question), question.derived or {}
        for index, column in enumerate(encoding.described):
            values, kind = sample.read(column.name), sample.table.kinds[column.name]
            about = column.name, study
            entry = vetted.dictionary.entry(column.name)
            is_checked = column.name in vetted.checked
            if _is_stray_text(column, values, sample.table, limits):
                values, own[index] = np.full(len(values), np.nan), None
            if (
                not is_checked
                and _is_filler(column, values, limits, about)
                and _is_filler(column, sample.table.read(column.name, 0, PATIENTS), limits, [about, "table"])
            ):
                if isinstance(column, Number) and _is_one_of_two_codes(column, values):
                    one_sided.add(column.name)
                values, kind, own[index] = np.full(len(values), np.nan), "blank", None
            filled[column.name] = _filled(values, kind, limits, about)
            leaks.check(column.name, values, vetted.dictionary)
            strange = column.name in vetted.miscoded
            if isinstance(column, Category):
                if column.blanks and column.name in vetted.unrecorded:
                    own[index] = None
            elif isinstance(values, Labels):
                others = _NUMBERS_ELSEWHERE if column.typical else _UNSEEN
                raise NotEstimable(f"Column {column.name!r} holds text here, but {others}.")
            elif found := rescaled(column, values, sample.table, limits, about, is_checked):
                own[index] = found
                strange |= column.typical is not None
            if index not in encoding.crowded:
                unforeseen.check_values(column, values, limits, about)
            may_be_codes = kind == "number" and not entry.type and column.name not in (question.derived or ())
            if isinstance(column, Number) and isinstance(values, np.ndarray) and may_be_codes:
                numerals.check(column.name, values, sample, question, slack(limits, "numerals", about))
            odd |= {index} if strange else set()
        filled |= dict.fromkeys(sorted(vetted.unrecorded), FEW)
        crowded = (encoding.columns[index].name for index in encoding.crowded)
        rates = tuple(LevelRates.of(name, question, sample.table, limits, workspace) for name in crowded)
        miscoded = vetted.miscoded | vetted.unrecorded
        return cls(encoding, own, tuple(sorted(odd)), filled, miscoded, rates, frozenset(one_sided))

    @property
    def adjustments(self) -> tuple[object, ...]:
        """All that the rows' codes depend on, beside the network's encoding."""
        return self.own, self.rates

    def encode(self, index: int, values: Values) -> Codes:
        column = self.encoding.described[index]
        if isinstance(column, Category):
            return (
                np.full(len(values), column.size - 1, np.int16)
                if index in self.own
                else column.encode(values)
            )
        if (own := self.own.get(index, column)) is None:
            return np.full(len(values), BLANK, np.int16)
        assert not isinstance(values, Labels)
        return own.encode(values)

    def plain(self, place: int, values: Values) -> Codes:
        """A date's season, or a skewed number on its own scale, shrunk to fit a tail. A blank gives 0."""
        index = self.encoding.plain[place]
        column, codes = self.encoding.columns[index], self.encode(index, values)
        assert isinstance(column, Number)
        if (term := self.encoding.season_term(place)) is not None:
            days = np.where(codes == BLANK, np.nan, 0.0 if isinstance(values, Labels) else values)
            return np.rint(CODE_UNIT * season_term(term, days)).astype(np.int16)
        is_far = self.encoding.far or self.encoding.has_tail(index)
        values = values if is_far and index not in self.own else column.decode(codes)
        assert not isinstance(values, Labels)
        return np.where(codes == BLANK, np.int16(0), lines.encode(values, *self.encoding.plain_line(place)))


def _is_stray_text(column: Number | Category, values: Values, table: Table, limits: Limits) -> bool:
    """Whether a number is text here that next to nobody has, and so was registered as blank."""
    is_text = isinstance(column, Number) and isinstance(values, Labels)
    return is_text and few_have_a_value(table, column.name, limits)


def _is_filler(column: Number | Category, values: Values, limits: Limits, about: object) -> bool:
    """Whether all but a few have one value of a measurement that varies elsewhere. That means a blank."""
    if (
        isinstance(column, Category)
        or isinstance(values, Labels)
        or not (column.typical and column.typical.spread)
    ):
        return False
    if not is_enough(len(filled := values[~np.isnan(values)]), limits, "filler", about, least=100):
        return False
    others = int(np.count_nonzero(filled != np.partition(filled, len(filled) // 2)[len(filled) // 2]))
    return 20 * others < len(filled) and lowered(others, len(filled), limits, "others", about) <= 2


def _is_one_of_two_codes(column: Number, values: Values) -> bool:
    assert not isinstance(values, Labels)
    return not column.continuous and len(column.knots) == 2 and np.nanmedian(values) in column.knots


def _filled(values: Values, kind: Kind, limits: Limits, about: object) -> float:
    patients = int(np.count_nonzero(~is_blank(values)))
    if not is_enough(patients, limits, "filled", about):
        return FEW * (kind != "blank")
    return max(lowered(patients, len(values), limits, "share filled", about), limits.min_cell) / len(values)


def _has_odd_levels(column: Category, values: Values, limits: Limits, about: object) -> bool:
    positions = column.positions(values)
    strange = (positions >= column.expected) & (positions <= len(column.levels))
    # Beside all the usual levels, a few patients' others may only be too rare for small sites to have named.
    has_usual = np.isin(np.arange(column.expected), positions).all()
    least = max(_ODD_SHARE * len(positions), NAMEABLE if has_usual else 0)
    return column.expected > 0 and is_enough(
        int(np.count_nonzero(strange)), limits, "odd levels", about, least=least
    )
