"""The manual's TOML examples work in the files that they are meant for, and its links lead somewhere."""

import re
import tomllib
from pathlib import Path

import pytest

from fedeffect.data.sources.site_folder import find_sources
from fedeffect.dictionary.parse import parse_dictionary
from fedeffect.site.home import SiteHome
from fedeffect.site.tables.snapshots import Snapshots
from fedeffect.study.parse import parse_study
from fedeffect.study.series import is_series, parse_series
from fedeffect.wire.proxy import Proxy

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/*.md"))]
STUDY = {"treatment": "t", "outcome": "y", "outcome_type": "binary", "covariates": []}


def examples(page):
    return re.findall(r"^ *```toml\n(.*?)^ *```", page.read_text(), re.DOTALL | re.MULTILINE)


@pytest.mark.parametrize(
    "text",
    [pytest.param(text, id=f"{page.stem}-{at}") for page in PAGES for at, text in enumerate(examples(page))],
)
def test_an_example_is_accepted(tmp_path, text):
    home, document = SiteHome(tmp_path), tomllib.loads(text)
    if "source" in document:
        home.settings_file.write_text(text)
        assert home.source().path or home.source().is_server
    elif text.startswith("# declarations.toml"):
        home.settings_file.write_text('source.path = "extract.csv"')
        (tmp_path / "declarations.toml").write_text(text)
        assert home.source().declared
    elif "url" in document:
        (tmp_path / "proxy.toml").write_text(text)
        assert Proxy.of(home).options("c1")
    elif text.startswith("# dictionary.toml"):
        assert parse_dictionary(document).columns
    elif document.keys() & {"release", "columns", "approval", "resources", "omop"}:
        home.policy_file.write_text(text)
        assert home.policy().release.min_cell
    elif "concepts" in document and is_series(document):
        assert len(parse_series(document)) > 1
    elif "concepts" in document:
        assert parse_study(document).is_omop
    elif "arms" in document:
        assert len(parse_series(document)) > 1
    elif is_series(document):
        assert len(parse_series(STUDY | document)) > 1
    else:
        survival = {"outcome_type": "survival"} if "follow_up" in document else {}
        assert parse_study(STUDY | survival | document).treatment


def test_the_mapping_example_maps_a_table_at_a_site_and_beside_it(tmp_path):
    text = examples(ROOT / "docs/data-sources.md")[0]
    (tmp_path / "extract.csv").write_text("MRN,Krea_umol,sex\nA1,100,2\nA1,100,9\n")
    for name in ("site.toml", "extract.source.toml"):
        (tmp_path / name).write_text(text)
    source = SiteHome(tmp_path).source()
    assert find_sources(tmp_path) == {"extract": source}
    table = Snapshots(tmp_path / "snapshots", source).current()
    assert (len(set(table.keys(0, 2))), table.read("sex", 0, 2).levels) == (1, ("female",))
    assert table.read("creatinine", 0, 1) == pytest.approx(1.131)


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    if not anchor or not target.exists():
        return target.exists()
    headings = re.findall(r"^#+ (.*)", prose(target), re.MULTILINE)
    return anchor in {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", [*PAGES, ROOT / "CHANGELOG.md"], ids=lambda page: page.stem)
def test_every_link_leads_to_a_page_and_a_heading(page):
    links = re.findall(r"\]\(([^):]+)\)", prose(page))
    assert [link for link in links if not leads_somewhere(page, link)] == []


def test_the_index_lists_every_page():
    index = ROOT / "docs/README.md"
    pages = set(ROOT.glob("docs/*.md")) - {index}
    assert [page.name for page in pages if f"({page.name})" not in index.read_text()] == []


def test_every_expected_failure_is_a_known_issue(expected_failures):
    """Or a limit. Each names its tests in a comment."""
    pages = (ROOT / f"docs/{page}.md" for page in ("known-issues", "methods", "threat-model"))
    named = [name for page in pages for name in re.findall(r"test_\w+", page.read_text())]
    assert expected_failures - {*named} == set()


def test_the_readme_sums_up_the_known_issues_in_five_lines_with_no_ids():
    section = (ROOT / "README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    assert 0 < section.count("\n- ") <= 5 and "(docs/known-issues.md)" in section
    assert not re.search(r"\b[LWK]\d+\b", section)
