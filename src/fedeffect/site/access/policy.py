"""A hospital's `policy.toml`: what may leave, which columns a study may use, and what the node may spend.

Only the hospital can change it. No request can relax it, and a column that it does not list is denied.
"""

import hmac
from pathlib import Path
from typing import Annotated, get_args

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from fedeffect.data.omop.manifest import Access
from fedeffect.identity.home import write_toml
from fedeffect.messages.protocol import SMALLEST_CELL, Limits
from fedeffect.study.model import IDENTIFIER, Question
from fedeffect.study.omop.columns import CARE_SITE
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.domains import DOMAINS, PARTICULARS, Domain, Particular
from fedeffect.study.roles import Role, acts
from fedeffect.study.strict import read_settings
from fedeffect.study.table import fold

EVERY_COLUMN = "*"

ROLES: tuple[Role, ...] = get_args(Role)
Positive = Annotated[int, Meta(ge=1)]


class PolicyError(ValueError):
    """The policy file cannot be used. A site never guesses what a hospital meant to allow."""


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


def secret_key(version: str, site_secret: bytes) -> str:
    return hmac.digest(site_secret, version.encode(), "sha256").hex()


class Release(_Section, frozen=True):
    min_cell: Positive = SMALLEST_CELL
    rows_per_entry: Annotated[float, Meta(gt=0)] = 3
    mu: Annotated[float, Meta(ge=0.01, le=100)] = 1.0
    site_secret: bool = False
    seal: bool = False
    """A policy from before sealing does not have the key, and must not be taken to agree to it."""
    min_difference: Positive | None = None
    """Ignored. Policy files written for earlier releases may hold it."""

    def limits(self, version: str, site_secret: bytes) -> Limits:
        """The limits, with the noise key for one version of the table. Without `site_secret`, the same rows
        get the same noise anywhere."""
        secret = secret_key(version, site_secret) if self.site_secret else version
        return Limits(
            min_cell=self.min_cell,
            rows_per_entry=self.rows_per_entry,
            mu=self.mu,
            secret=secret,
            lasting_secret=secret_key("every version", site_secret) if self.site_secret else "",
            seals=self.seal,
        )

    def within(self, other: "Release") -> "Release":
        return replace(
            self,
            min_cell=max(self.min_cell, other.min_cell),
            rows_per_entry=max(self.rows_per_entry, other.rows_per_entry),
            mu=min(self.mu, other.mu),
            site_secret=self.site_secret or other.site_secret,
            seal=self.seal and other.seal,
        )


class ColumnRules(_Section, frozen=True):
    any: tuple[str, ...] = ()
    cohort: tuple[str, ...] = ()
    treatment: tuple[str, ...] = ()
    outcome: tuple[str, ...] = ()
    covariate: tuple[str, ...] = ()
    modifier: tuple[str, ...] = ()
    subgroup: tuple[str, ...] = ()
    negative_control: tuple[str, ...] = ()
    proxy: tuple[str, ...] = ()
    follow_up: tuple[str, ...] = ()
    cluster: tuple[str, ...] = ()
    never: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        for key in self.__struct_fields__:
            msgspec.structs.force_setattr(self, key, tuple(map(fold, getattr(self, key))))

    def roles(self, column: str) -> tuple[Role, ...]:
        """The roles in which a study may use this column. The identifier has none, whatever is listed."""
        column = fold(column)
        if column == IDENTIFIER or not {column, EVERY_COLUMN}.isdisjoint(self.never):
            return ()
        listed = {column, EVERY_COLUMN}
        if not listed.isdisjoint(self.any):
            return ROLES
        return tuple(role for role in ROLES if not listed.isdisjoint(getattr(self, role)))

    def named(self) -> set[str]:
        """Every column that the policy mentions by name."""
        return {name for names in msgspec.structs.astuple(self) for name in names} - {EVERY_COLUMN}

    def within(self, other: "ColumnRules") -> "ColumnRules":
        names = sorted({EVERY_COLUMN, *self.named(), *other.named()})  # the first stands for all the rest
        both = {name: {*self.roles(name)} & {*other.roles(name)} for name in names}
        for rules in (self, other):
            if all(both[name] == {*rules.roles(name)} for name in names):
                return rules
        listed = {role: tuple(name for name in names if role in both[name]) for role in ROLES}
        return ColumnRules(never=tuple(sorted({*self.never, *other.never})), **listed)


class OmopRules(_Section, frozen=True):
    domains: tuple[Domain, ...] | None = None
    barred_concepts: tuple[Annotated[int, Meta(ge=1, lt=2**53)], ...] = ()
    fields: tuple[Particular, ...] = ()
    """No other key allows these, since a policy may be older than they are."""


class Approval(_Section, frozen=True):
    hold: bool = False
    trusted: tuple[str, ...] = ()
    budget: Annotated[float, Meta(gt=0)] = 4.0
    """The squared z-score up to which an analyst's studies may tell one patient's value; see `verdict.py`."""

    def holds(self, analyst: str) -> bool:
        return self.hold and analyst not in self.trusted

    def within(self, other: "Approval") -> "Approval":
        trusted = tuple(analyst for analyst in self.trusted if analyst in other.trusted)
        return Approval(self.hold or other.hold, trusted, min(self.budget, other.budget))


class Resources(_Section, frozen=True):
    cores: Positive = 2
    memory_mb: Annotated[int, Meta(ge=256)] = 1024
    disk_mb: Positive = 20_480


class Policy(_Section, frozen=True):
    """With no arguments, that of an empty file: default limits, no sealing, and no column allowed."""

    release: Release = Release()
    columns: ColumnRules = ColumnRules()
    approval: Approval = Approval()
    resources: Resources = Resources()
    omop: OmopRules = OmopRules()

    def omop_access(self) -> Access:
        """With no list of domains, only a policy that allows every column in every role allows any."""
        domains = () if self._denies_columns() else self.omop.domains
        if domains is None:
            domains = DOMAINS if EVERY_COLUMN in self.columns.any else ()
        return Access(tuple(sorted({*domains})), tuple(sorted({*self.omop.barred_concepts})))

    def omop_denial(self) -> str | None:
        """Why nothing may be read of OMOP tables, if that is so."""
        if self.omop_access().domains:
            return None
        cause = (
            " Its `columns.never` cannot be applied to them, since each study names its own columns. Use "
            "`omop.barred_concepts` in its place."
        )
        return "The site's policy allows no domain of OMOP tables." + cause * self._denies_columns()

    def denial(self, question: Question) -> str | None:
        """Why it does not allow the question's columns, if it does not.

        What a concept set stands for is known only once its cohort is compiled, which applies the rest.
        """
        if question.is_omop:
            return self.omop_denial() or self._denial_of_fields(question)
        for role, column, key in acts(question):
            if role not in self.columns.roles(column):
                given = f", which `{key}` gives it" if key else ""
                return f"The site's policy does not allow the column {column!r} in the role {role!r}{given}."
        return None

    def _denial_of_fields(self, question: Question) -> str | None:
        read = design_of(question).particulars
        if denied := read.difference(self.omop.fields):
            return f"The site's policy does not list {min(denied)!r} under `omop.fields`."
        if CARE_SITE in read and "visit" not in self.omop_access().domains:
            return f"The site's policy does not allow the domain visit, from which {CARE_SITE!r} is read."
        return None

    def _denies_columns(self) -> bool:
        return not {*self.columns.never} <= {IDENTIFIER}

    def is_within(self, other: "Policy") -> bool:
        return self.within(other) == self

    def within(self, other: "Policy") -> "Policy":
        """This policy, less all that the other does not allow."""
        mine, theirs = self.omop_access(), other.omop_access()
        domains = tuple(domain for domain in mine.domains if domain in theirs.domains)
        fields = tuple(field for field in self.omop.fields if field in other.omop.fields)
        omop = OmopRules(domains, tuple(sorted({*mine.barred, *theirs.barred})), fields)
        within = Policy(
            self.release.within(other.release),
            self.columns.within(other.columns),
            self.approval.within(other.approval),
            self.resources,
            replace(self.omop, fields=fields),
        )
        return (
            within
            if within.omop_access() == Access(domains, omop.barred_concepts)
            else replace(within, omop=omop)
        )


POLICY_TEMPLATE = """\
# What this hospital allows. The node reads this file again whenever it changes.

[release]
min_cell = 11        # the fewest patients behind any sum
rows_per_entry = 3   # the fewest rows behind each entry of a released vector
mu = 1               # one patient moves a summary by about this many deviations of its noise
site_secret = true   # nobody can repeat the noise, even from the table. Copy keys/pin-secret to a standby
seal = true          # sums leave masked, and get their floor and noise in a total of hospitals. A majority
                     # of coordinators, acting together, could read them. false: this site protects its own

# A study may use a column only in a role that lists it. "*" stands for every column but patient_id.
[columns]
cohort = []
treatment = []
outcome = []
covariate = []
modifier = []
subgroup = []
negative_control = []
proxy = []
follow_up = []
cluster = []

# For a source of OMOP tables, in place of [columns]. Allow domains by taking the # from the line below.
[omop]
# domains = ["condition", "drug", "procedure", "measurement", "observation", "device", "visit"]
barred_concepts = []  # no study reads a record of these concepts, or of their descendants
# fields = ["race", "ethnicity", "care_site", "discharge_destination", "cause_of_death"]

[approval]
hold = false         # true: each study waits for `fedeffect site approve`
trusted = []         # analysts whose studies never wait
budget = 4           # how far an analyst's recent studies may single out a patient

[resources]
cores = 2
memory_mb = 1024
disk_mb = 20480
"""


def open_policy() -> Policy:
    """For a local network: sealing, the default limits, and every column but the identifier in any role."""
    return Policy(Release(seal=True), ColumnRules(any=(EVERY_COLUMN,)), omop=OmopRules(fields=PARTICULARS))


def read_policy(path: Path) -> Policy:
    policy = read_settings(path, Policy, PolicyError)
    if IDENTIFIER in policy.columns.named() and IDENTIFIER not in policy.columns.never:
        raise PolicyError(f"{path} lists {IDENTIFIER}, which no study may use. Remove it.")
    return policy


def write_policy(path: Path, policy: Policy) -> None:
    write_toml(path, policy)
