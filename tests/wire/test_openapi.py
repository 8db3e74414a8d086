import json
from pathlib import Path

from openapi_spec_validator import validate

from fedeffect.wire import openapi, routes

DOCS = Path(__file__).parents[2] / "docs"


def test_the_published_description_is_current():
    published = json.loads((DOCS / "openapi.json").read_text())
    assert published == json.loads(openapi.render()), (
        "run: python -m fedeffect.wire.openapi > docs/openapi.json"
    )


def test_the_description_is_valid_openapi():
    validate(json.loads(openapi.render()))


def test_the_manual_lists_every_route():
    manual = (DOCS / "http-api.md").read_text()
    assert [route.name for route in routes.ROUTES if f"`{route.method} {route.path}`" not in manual] == []
