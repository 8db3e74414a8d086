"""A patient's values never pass for a column's name, and never reach a message that may be logged."""

import io
import uuid

import pandas as pd
import pytest

from fedeffect.data.sources import delimited
from fedeffect.data.sources.source import TableError
from tests.site.harness import Hospital, patients, until
from tests.site.tables.test_snapshots import snapshot_of

REST = "".join(
    f"MRN{n},Sam Roe,19{50 + n}-01-02,{40 + n},{n % 2},{'yes' if n % 3 else 'no'}\n" for n in range(40)
)
FIRST_ROWS = [
    "MRN77,Jane Doe,1961-05-06,69,1,yes",
    "MRN77,Jane Doe,1961-05-06,unknown,1,maybe",
    "MRN77,Jane Doe,NA,>89,,yes",
]


def saved(tmp_path, text):
    (tmp_path / "t.csv").write_text(text)
    return tmp_path / "t.csv"


@pytest.mark.parametrize("settings", [{}, {"skip_lines": 0}, {"columns": {"patient_id": "MRN"}}])
@pytest.mark.parametrize("first", FIRST_ROWS)
@pytest.mark.parametrize("as_parquet", [False, True])
def test_a_table_that_has_lost_its_header_is_refused(tmp_path, first, settings, as_parquet):
    path = saved(tmp_path, f"{first}\n{REST}")
    if as_parquet:
        pd.read_csv(io.StringIO(path.read_text())).to_parquet(path := tmp_path / "t.parquet")
    with pytest.raises(TableError) as refusal:
        snapshot_of(path, **settings)
    assert not any(value in str(refusal.value).lower() for value in ("jane", "mrn77", "1961"))


def test_a_headerless_table_of_words_is_refused(tmp_path):
    with pytest.raises(TableError, match="no header"):
        snapshot_of(
            saved(tmp_path, "Jane Doe,heparin,died\n" + "Sam Roe,heparin,lived\nAl Poe,none,died\n" * 9)
        )


@pytest.mark.parametrize(
    "text",
    [
        "age,4280,25000,486,2024-01-31\n80,0,1,0,1\n70,1,0,0,0\n",
        "age,cost,2019\n80,9,2000\n70,8,2100\n",
        "age,asthma,gout\n80,asthma,\n70,,gout\n",
        "na\n140\n",
        "age,rx_11289\n80,rx_11289\n70,\n",
        "arm,sex\na,f\narm,sex\nb,m\n",
    ],
)
def test_names_may_be_codes_dates_or_their_own_values(tmp_path, text):
    assert list(snapshot_of(saved(tmp_path, text)).kinds) == sorted(text.split("\n")[0].split(","))


def test_only_the_operator_is_shown_the_names_or_a_librarys_words(tmp_path, monkeypatch):
    path = saved(tmp_path, "age,jane doe\n80,1\n")
    with pytest.raises(TableError, match="Did you mean 'age'"):
        snapshot_of(path, text=("agee",))
    for settings in ({"columns": {"patient_id": "MRN"}}, {}):
        with pytest.raises(TableError, match="site check") as refusal:
            snapshot_of(path, **settings)
        assert "jane doe" in refusal.value.in_full and "jane doe" not in str(refusal.value)
        monkeypatch.setattr(delimited, "read_cells", lambda *_: int("jane doe"))


async def test_a_table_with_none_of_the_policys_columns_is_not_registered(tmp_path):
    async with Hospital(tmp_path) as site:
        site.home.policy_file.write_text(
            '[columns]\ntreatment = ["drug"]\noutcome = ["died"]\ncovariate = ["*"]\n'
        )
        site.start()
        await until(lambda: site.script.sent("register"))
        site.replace_table({"jane doe": patients()["ward"], "hiv positive": patients()["drug"]})
        await until(lambda: len(site.script.sent("register")) > 1 or b'"table"' in site.script.calls[-1].body)
        assert not any(b"jane" in call.body for call in site.script.calls)


@pytest.mark.parametrize("rows", [0, 40])
def test_a_first_row_with_a_word_for_its_only_number_is_no_header(tmp_path, rows):
    rest = "".join(f"MRN77{n:04},Sam Roe,{40 + n},{'yes' if n % 3 else 'no'}\n" for n in range(1, rows))
    with pytest.raises(TableError, match="no header"):
        snapshot_of(saved(tmp_path, f"MRN770000,Jane Doe,{'90+' if rows else 69},yes\n{rest}"))


@pytest.mark.parametrize("third", ["alive", "died"])
async def test_a_refresh_that_keeps_few_of_the_names_is_not_registered(tmp_path, third):
    async with Hospital(tmp_path) as site:
        site.start()
        await until(lambda: site.script.sent("register"))
        site.replace_table(dict.fromkeys(("jane doe", "hiv positive", third), patients()["ward"]))
        await until(lambda: len(site.script.sent("register")) > 1 or b'"table"' in site.script.calls[-1].body)
        assert not any(b"jane" in call.body for call in site.script.calls)


@pytest.mark.parametrize("columns", [(0, 1, 2), (1, 2, 3, 4, 5)])
def test_a_first_row_is_known_by_its_uuid_or_by_its_flags(tmp_path, columns):
    def row(n):
        flags = ["no", "dead", "negative"] if n % 2 else ["yes", "alive", "positive"]
        cells = [uuid.uuid5(uuid.NAMESPACE_OID, str(n)), f"Doe {'x' * n}", 40 + n if n else "90+", *flags]
        return ",".join(str(cells[at]) for at in columns)

    with pytest.raises(TableError, match="no header"):
        snapshot_of(saved(tmp_path, "\n".join(map(row, range(40)))))


@pytest.mark.parametrize("other", ["sex", "mrn_text"])
def test_three_names_that_are_also_answers_do_not_outweigh_a_true_header(tmp_path, other):
    def row(n):
        answers = ("treated,died,smoker", "control,survived,non-smoker")[n % 2]
        return f"{'MF'[n % 3 > 0] if other == 'sex' else f'P{n:05}'},{40 + n},{answers}\n"

    assert (
        snapshot_of(saved(tmp_path, f"{other},age,treated,died,smoker\n" + "".join(map(row, range(40))))).rows
        == 40
    )


def test_a_first_patients_rare_word_does_not_make_a_header(tmp_path):
    flags, groups = ("no,dead,negative", "yes,alive,positive"), ("white", "black", "asian")
    rest = "".join(f"{40 + n},{flags[n % 2]},{groups[n % 3]},\n" for n in range(40))
    with pytest.raises(TableError, match="no header"):
        snapshot_of(saved(tmp_path, f"90+,{flags[0]},pacific islander,a note\n{rest}"))


def test_a_headerless_table_with_no_identifier_and_few_flags_is_refused(tmp_path):
    rest = "".join(f"Roe {'x' * n},{40 + n},{('negative', 'positive')[n % 2]}\n" for n in range(40))
    with pytest.raises(TableError, match="no header"):
        snapshot_of(saved(tmp_path, "Jane Doe,ninety,positive\n" + rest))
