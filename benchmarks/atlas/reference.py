"""The episodes that OHDSI's own programs give. Run it with a Python that has `ohdsi-circepy` and DuckDB.

usage: reference.py LIBRARY WORK [--sql FOLDER] [--part I N]

For each folder of tables under WORK it writes `circepy.csv`, from that package's SQL. With `--sql`, it writes
`circe.csv` from the SQL that Circe made for the Phenotype Library.
"""

import argparse
import re
from collections.abc import Iterator
from pathlib import Path

import duckdb
from circe import CohortExpression
from circe.api import build_cohort_query, cohort_expression_from_json
from circe.cohortdefinition import BuildExpressionQueryOptions
from circe.sqlrender import render

MACROS = """CREATE MACRO add_days(days, date) AS date + days::INTEGER;
CREATE MACRO days_between(first, last) AS last - first;
CREATE MACRO datefromparts(year, month, day) AS make_date(year, month, day)"""
SPELLINGS = {
    r"--.*": "",
    r"@\w+_schema\.|#": "",
    r"DATEADD\(\s*d(ay)?\s*,": "add_days(",
    r"DATEDIFF\(\s*d(ay)?\s*,": "days_between(",
    r"(UPDATE STATISTICS|TRUNCATE TABLE) \w+": "",
    r"@target_cohort_id": "1",
    # Circe leaves it to the database which of two events on one day passes a later limit.
    r"(person_id order by (pe\.|)start_date (ASC|DESC))\)": r"\1, \2event_id)",
}


def circepy_sql(expression: CohortExpression) -> str:
    options = BuildExpressionQueryOptions()
    options.generate_stats = False
    return build_cohort_query(expression, options)


def statements(sql: str) -> Iterator[str]:
    """SQL Server's words, as DuckDB spells them. The package's own translator takes seconds for this."""
    last = re.search(r"select @target_cohort_id as cohort_definition_id, person_id[^;]*", sql, re.I)[0]
    sql = render(sql[: re.search("DELETE FROM @target_database_schema", sql, re.I).start()]) + last
    for pattern, spelling in SPELLINGS.items():
        sql = re.sub(pattern, spelling, sql, flags=re.I)
    for statement in filter(str.strip, sql.split(";")):
        into = re.search(r"(?<!INSERT )\bINTO (\w+)", statement, re.I)
        yield f"CREATE TABLE {into[1]} AS {statement.replace(into[0], '', 1)}" if into else statement


def episodes(sql: str, tables: Path) -> str:
    with duckdb.connect(config={"threads": 1}) as connection:
        for file in tables.glob("*.parquet"):
            connection.execute(f"CREATE TABLE {file.stem} AS FROM read_parquet(?)", [str(file)])
        for statement in (MACROS, *statements(sql)):
            connection.execute(statement)
        return "".join(
            f"{person},{first},{last}\n" for _, person, first, last in sorted(connection.fetchall())
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", type=Path)
    parser.add_argument("work", type=Path)
    parser.add_argument("--sql", type=Path)
    parser.add_argument("--part", type=int, nargs=2, default=(0, 1))
    given = parser.parse_args()
    for tables in sorted(given.work.iterdir())[given.part[0] :: given.part[1]]:
        out = tables / ("circe.csv" if given.sql else "circepy.csv")
        if out.exists():
            continue
        try:
            if given.sql:
                sql = (given.sql / f"{tables.name}.sql").read_text(errors="replace")
            else:
                text = (given.library / f"{tables.name}.json").read_text(errors="replace")
                sql = circepy_sql(cohort_expression_from_json(text))
            out.write_text(episodes(sql, tables / "tables"))
        except Exception as error:
            print(tables.name, "failed:", str(error)[:200])


if __name__ == "__main__":
    main()
