"""How the network codes the columns that a study's conditions and measures read.

The planner takes the conventions from the standing profiles, and every request carries them. A site checks
its whole table against them, so the verdict depends on neither the cohort nor the effect. Each rule looks for
the signature of another coding, since a site that merely has different patients must pass. A convention's
`fault` returns a sentence for the hospital, or None if the column conforms.

journal/coding.md and journal/miscodings.md give the evidence for the limits on a change of units (1.7, 20,
1.15 and 2.5). The other limits are judgements, which trade missed miscodings against refusals of sound sites.
`benchmarks.refusals` counts those refusals.
"""

from msgspec import UNSET, Struct, UnsetType

from ...exact.message import sha256
from ...messages.cohort.encoding import Typical
from ...messages.cohort.fillers import Filled, Positive, Recorded, Varied


class Units(Struct, frozen=True, tag=True):
    """A numeric column's usual median and spread.

    A change of units multiplies both by the same factor. A different mix of patients, as at a children's
    hospital, does not.
    """

    column: str
    typical: Typical
    least_factor: float = 1.5
    of_text: bool = False  # the study also reads numerals in text as amounts
    events: float = 0.0  # for a follow-up time, the usual share of patients with the event


class Clock(Struct, frozen=True, tag=True):
    """Whether a column that the study subtracts holds dates or times of day, which give days or hours."""

    column: str
    kind: str


class Codes(Struct, frozen=True, tag=True):
    """The usual values of a coded column.

    A site is at fault if it lacks a value that the study needs, and in its place has values that no other
    site uses.
    """

    column: str
    needed: dict[str, float]  # with each one's usual share of patients
    known: tuple[str, ...]
    covered: float  # the usual share of patients with a known value
    text: bool
    instead: tuple[str, ...] = ()  # words that the condition lists too, and those sites do not use
    or_more: str | UnsetType = UNSET  # the highest code, if the study treats any higher number alike


class Prefix(Struct, frozen=True, tag=True):
    """The usual system of codes in a column that the study matches with LIKE.

    A site is at fault if next to no code matches a pattern and its codes are of another system, such as
    ICD-9 for ICD-10.
    """

    column: str
    patterns: tuple[str, ...]
    codes: Codes


class System(Struct, frozen=True, tag=True):
    """Says that the study, and at least half of the sites, have only one revision of ICD in a column.

    A study may leave out a site's earlier years, so `site.vetting.code_systems` checks its cohort.
    """

    column: str
    lettered: bool


class Majority(Struct, frozen=True, tag=True):
    """The far commoner of an outcome's two values. A site where it is rare has reversed the flag."""

    column: str
    value: str
    share: float
    text: bool = False  # the value is a word, and no numeral


class Prescribing(Struct, frozen=True, tag=True):
    """Asks each site to check that its propensity model does not run opposite to the network's.

    Swapped arms look like that, but so does a contrary policy. So the check is made only in a network too
    small for such a site to be found discordant. It needs the shared models, so `site.vetting.direction`
    makes it.
    """

    column: str


Convention = (
    Units | Clock | Codes | Prefix | System | Majority | Prescribing | Recorded | Filled | Varied | Positive
)


def reversed_flag(column: str) -> str:
    return (
        f"Column {column!r} seems to be the other way round here than at other sites, as when 0 and 1 are "
        "swapped. Recode it in the site's mapping."
    )


TREATMENT, OUTCOME = 0, 1  # their places among the models


def site_mark(site: str) -> str:
    """A short hash that stands for a site's name in a request, since every site can read a request."""
    return sha256(site.encode())[:16]
