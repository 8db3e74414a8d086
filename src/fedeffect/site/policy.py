"""A hospital's `policy.toml`: what may leave, which columns a study may use, and what the node may spend.

Only the hospital can change it. Nothing in a request can relax it, and a column that it does not list is denied.
"""

import tomllib
from collections.abc import Iterator
from difflib import get_close_matches
from pathlib import Path
from typing import Annotated, Any, Literal, get_args

import msgspec
import tomli_w
from msgspec import Meta

IDENTIFIER = "patient_id"
EVERY_COLUMN = "*"
MAX_DIFFERENCE = 100
"""The most patients by which the differencing check can tell two sets apart; see `sketch.BUCKETS`."""

Role = Literal[
    "cohort",
    "treatment",
    "outcome",
    "covariate",
    "modifier",
    "subgroup",
    "negative_control",
    "proxy",
    "follow_up",
]
ROLES: tuple[Role, ...] = get_args(Role)
Positive = Annotated[int, Meta(ge=1)]


class PolicyError(ValueError):
    """The policy file cannot be used. A site never guesses what a hospital meant to allow."""


class _Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    pass


class Release(_Section, frozen=True):
    min_cell: Positive = 11
    rows_per_entry: Annotated[float, Meta(gt=0)] = 3
    min_difference: Annotated[int, Meta(ge=1, le=MAX_DIFFERENCE)] | None = None

    @property
    def difference(self) -> int:
        """The fewest patients in which two released sets may differ, if they differ at all."""
        return self.min_difference or min(self.min_cell, MAX_DIFFERENCE)


class Columns(_Section, frozen=True):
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
    never: tuple[str, ...] = ()

    def roles(self, column: str) -> tuple[Role, ...]:
        """The roles in which a study may use this column. The identifier has none, whatever is listed."""
        if column == IDENTIFIER or column in self.never:
            return ()
        listed = {column, EVERY_COLUMN}
        if not listed.isdisjoint(self.any):
            return ROLES
        return tuple(role for role in ROLES if not listed.isdisjoint(getattr(self, role)))

    def named(self) -> set[str]:
        """Every column that the policy mentions by name."""
        return {name for names in msgspec.structs.astuple(self) for name in names} - {EVERY_COLUMN}


class Approval(_Section, frozen=True):
    hold: bool = False
    trusted: tuple[str, ...] = ()

    def holds(self, analyst: str) -> bool:
        return self.hold and analyst not in self.trusted


class Resources(_Section, frozen=True):
    cores: Positive = 2
    memory_mb: Annotated[int, Meta(ge=256)] = 1024
    disk_mb: Positive = 20_480


class Policy(_Section, frozen=True):
    """With no arguments, the policy of a newly enrolled hospital: default limits, and no column allowed."""

    release: Release = Release()
    columns: Columns = Columns()
    approval: Approval = Approval()
    resources: Resources = Resources()


POLICY_TEMPLATE = """\
# What this hospital allows. The node reads this file again whenever it changes.

[release]
min_cell = 11        # the fewest patients behind any sum
rows_per_entry = 3   # the fewest rows behind each entry of a released vector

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

[approval]
hold = false         # true: each study waits for `fedeffect site approve`
trusted = []         # analysts whose studies never wait

[resources]
cores = 2
memory_mb = 1024
disk_mb = 20480
"""


def open_policy() -> Policy:
    """For a local network: the default limits, and every column but the identifier in every role."""
    return Policy(columns=Columns(any=(EVERY_COLUMN,)))


def read_policy(path: Path) -> Policy:
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise PolicyError(f"Cannot read the policy {path}: {error.strerror}.") from error
    except ValueError as error:
        raise PolicyError(f"The policy {path} is not valid TOML: {error}.") from error
    if unknown := list(_unknown_keys(document, Policy)):
        raise PolicyError(f"The policy {path} has {'; '.join(unknown)}")
    try:
        policy = msgspec.convert(document, Policy)
    except msgspec.ValidationError as error:
        raise PolicyError(f"The policy {path} has a bad value: {error}.") from error
    if IDENTIFIER in policy.columns.named() and IDENTIFIER not in policy.columns.never:
        raise PolicyError(f"The policy {path} lists {IDENTIFIER}, which no study may use. Remove it.")
    return policy


def write_policy(path: Path, policy: Policy) -> None:
    path.write_text(tomli_w.dumps(msgspec.to_builtins(policy)), encoding="utf-8")


def _unknown_keys(table: dict[str, Any], section: type[_Section]) -> Iterator[str]:
    fields = {field.name: field.default for field in msgspec.structs.fields(section)}
    for key, value in table.items():
        if key not in fields:
            nearest = get_close_matches(key, fields, n=1)
            hint = f"Did you mean {nearest[0]!r}?" if nearest else f"The keys are {', '.join(fields)}."
            yield f"an unknown key {key!r}. {hint}"
        elif isinstance(inner := fields[key], _Section) and isinstance(value, dict):
            yield from _unknown_keys(value, type(inner))
