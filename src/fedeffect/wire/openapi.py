"""The OpenAPI description of the API. `python -m fedeffect.wire.openapi > docs/openapi.json` renews it."""

import inspect
import json
import re
from typing import Any

import msgspec

from fedeffect.combining.estimate.types import Estimate
from fedeffect.study.model import Study
from fedeffect.wire import api, routes, study_api
from fedeffect.wire.shown import Publication

Json = dict[str, Any]

_REFERENCE = "#/components/schemas/{name}"
_SERIES = {"type": "object", "description": "For /v1/series: a study, with `outcomes` and `variants`."}


def describe() -> Json:
    bodies = (kind for route in routes.ROUTES for kind in (route.body, route.reply))
    kinds = [kind for kind in dict.fromkeys(bodies) if kind and issubclass(kind, msgspec.Struct)]
    kinds += [api.Problem, Publication, Estimate, Study]
    references, schemas = msgspec.json.schema_components(kinds, ref_template=_REFERENCE)
    named: dict[type, Json] = dict(zip(kinds, references, strict=True))
    for schema in schemas.values():
        if "description" in schema:
            schema["description"] = inspect.cleandoc(schema["description"])
    schemas["Submission"]["properties"]["study"] = {"anyOf": [named[Study], _SERIES]}
    schemas["Result"] = {
        "description": "A status, and once the study has an estimate, all the estimate's fields beside it.",
        "anyOf": [
            {"allOf": [named[study_api.Status], named[Publication], named[Estimate]]},
            named[study_api.Status],
        ],
    }
    named |= {study_api.Status: {"$ref": _REFERENCE.format(name="Result")}, dict: named[Study]}
    paths: Json = {}
    for route in routes.ROUTES:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, named)
    return {
        "openapi": "3.1.0",
        "info": {"title": "fedeffect", "version": "1", "description": "Any call may be repeated safely."},
        "security": [{"certificate": []}],
        "paths": paths,
        "components": {"schemas": schemas, "securitySchemes": {"certificate": {"type": "mutualTLS"}}},
    }


def render() -> str:
    return json.dumps(describe(), indent=1) + "\n"


def _operation(route: routes.Route, named: dict[type, Json]) -> Json:
    in_path = [
        {
            "name": name,
            "in": "path",
            "required": True,
            "schema": {"type": "integer" if name == "round" else "string"},
        }
        for name in re.findall(r"{(\w+)}", route.path)
    ]
    in_query = [
        {"name": name, "in": "query", "description": meaning, "schema": msgspec.json.schema(kind)}
        for name, (kind, meaning) in routes.QUERY.items()
        if name in route.query
    ]
    operation: Json = {
        "operationId": route.name,
        "summary": route.summary,
        "description": f"Roles: {', '.join(route.roles)}.",
        "parameters": in_path + in_query,
        "responses": {
            "200": {"description": "Done.", "content": _content(route.reply, named)},
            "default": {"description": "Refused, or unavailable.", "content": _content(api.Problem, named)},
        },
    }
    if route.body is not None:
        operation["requestBody"] = {"required": True, "content": _content(route.body, named)}
    return operation


def _content(kind: type, named: dict[type, Json]) -> Json:
    if kind in named:
        return {"application/json": {"schema": named[kind]}}
    return {"text/plain" if kind is str else "application/octet-stream": {}}


if __name__ == "__main__":
    print(render(), end="")
