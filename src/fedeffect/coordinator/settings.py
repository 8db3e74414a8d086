"""`coordinator.toml`: a coordinator's optional settings. Give every coordinator the same ones."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from fedeffect.identity.home import Home, read_toml

Positive = Annotated[int, Meta(ge=1)]


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    listen: str | None = None
    """The address to bind, where that is not the host that others dial."""
    workers: Positive | None = None
    """Processes for the planner and the combiner. Unless given, one fewer than the cores, up to 7."""
    running_studies: Positive | None = None
    """Studies that are worked on at once. Unless given, 12, or fewer in a network of hundreds of sites."""
    late_days: Annotated[float, Meta(gt=0)] = 7.0
    """How long after submission a published study stays open to late sites."""
    tidy_every_s: Annotated[float, Meta(ge=1)] = 120.0
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    arbiter: Literal["etcd", "paxos"] | None = None
    """Ignored. Files from 0.6.0 and before may have it."""


def read_settings(home: Home) -> Settings:
    path = home.path / "coordinator.toml"
    return read_toml(path, Settings) if path.exists() else Settings()
