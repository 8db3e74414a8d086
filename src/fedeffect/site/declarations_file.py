"""A hospital's `declarations.toml`, whose lines count as part of [source]."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec

from fedeffect.data.sources.source import Source
from fedeffect.identity.addresses import HomeError
from fedeffect.study.strict import read_settings

FILE_NAME = "declarations.toml"


def with_declarations(source: Source, home: Path) -> Source:
    """The file takes any key of [source]. Where both have one, that of site.toml holds."""
    if not (home / FILE_NAME).exists():
        return source
    try:
        return msgspec.convert(_merged(declared_in(home), msgspec.to_builtins(source)), Source)
    except msgspec.ValidationError as error:
        raise HomeError(f"{home / FILE_NAME} does not suit [source] in site.toml: {error}") from None


def declared_in(home: Path) -> dict[str, Any]:
    path = home / FILE_NAME
    return msgspec.to_builtins(read_settings(path, Source, HomeError)) if path.exists() else {}


def _merged(under: Mapping[str, Any], over: Mapping[str, Any]) -> dict[str, Any]:
    both = (key for key in under.keys() & over.keys() if isinstance(over[key], dict))
    return {**under, **over, **{key: _merged(under[key], over[key]) for key in both}}
