import matplotlib
import numpy as np
import pytest
from matplotlib import pyplot

from fedeffect.client import NotPublished, Result, plots
from tests.console.results import described, estimate, shown, with_outcomes
from tests.console.test_hidden_names import member, series

matplotlib.use("agg")


@pytest.fixture
def result():
    yield Result(shown(estimate(["st_marys", "$county_{", "north", "west"])))
    pyplot.close("all")


def test_frames_hold_the_estimates_numbers_with_nan_where_there_are_none(result):
    sites = result.frame.sites()
    assert sites.loc["st_marys", "own_low"] == result.estimate.sites[0].own.low
    assert (sites.loc["west", "status"], sites.loc["west", "extract_date"]) == ("absent", "2026-02-01")
    assert np.isnan(sites.loc["west", "effect"])
    assert result.frame.subgroups()["estimate"].dropna().to_dict() == {"over_80": -0.03}
    assert np.allclose(result.frame.transfer().sum(axis=1), 1)
    assert list(result.frame.modifiers().query("modifier == 'payer'")["value"]) == ["medicare", "private"]
    assert result.frame.survival().loc[90, "treated"] == 0.18
    assert result.frame.balance().loc["creatinine", "after"] == 0.2
    assert result.frame.attrition().loc["cohort", "remaining"] == 10_000
    assert result.frame.diagnostics("north").loc["balance", "verdict"] == "fail"


def test_frames_hold_a_papers_tables_and_are_empty_for_an_older_estimate(result):
    frame = Result(shown(described(estimate()))).frame
    age = frame.table_one().loc["age", "mean", ""]
    assert (age.treated, age.treated_sd, age.treated_rows, age.weighted_difference) == (
        71.26,
        12.3,
        3600,
        0.01,
    )
    assert frame.table_one(formatted=True).loc["diabetes", "No early"] == "1,200 (20.0%)"
    assert "whole cohort" in frame.table_one().attrs["notes"][0]
    old = frame.subgroups().loc["over_80"]
    assert (old.treated_events, old.control, old.risk_ratio) == (2_000_216, 0.3, 0.9)
    assert frame.criteria().loc["age >= 18"].to_dict() == {"failed": 700, "blank": 45, "remaining": 12_030}
    assert frame.rates().loc["treated", "person_time"] == 360_000
    assert all(
        each.empty for each in (result.frame.table_one(), result.frame.criteria(), result.frame.rates())
    )


def test_the_forest_plot_names_flagged_sites_first_and_draws_each_estimate(result):
    ax = result.plot.sites()
    ax.figure.canvas.draw()
    labels = [label.get_text() for label in ax.get_yticklabels()]
    assert labels == ["west (Absent)", "st_marys (Discordant)", "$county_{", "north"]
    drawn = next(line for line in ax.lines if line.get_label() == "After borrowing").get_xdata()
    assert drawn[3] == result.estimate.sites[2].effect.estimate


def test_every_other_plot_draws_something(result):
    plot = result.plot
    for ax in (
        *(plot.subgroups(), plot.modifier("Age"), plot.modifier("payer"), plot.survival()),
        *(plot.transfer(), plot.balance(), plot.overlap()),
        Result(shown(with_outcomes(estimate(), 5))).plot.calibration(),
    ):
        ax.figure.canvas.draw()
        assert ax.has_data()
    with pytest.raises(ValueError, match="Did you mean 'age'"):
        plot.modifier("agee")


def test_a_notebook_shows_the_warnings_whichever_form_it_prints(result):
    assert "'west' is absent" in repr(result)
    assert "is absent" in result._repr_html_()
    assert "pending" in repr(Result(b'{"study": "a", "state": "pending"}'))


def test_a_site_that_the_study_left_out_is_named_as_unknown(result):
    with pytest.raises(KeyError, match=r"site of this study 'nort'\. Did you mean 'north'"):
        result.frame.diagnostics("nort")


def test_a_series_plots_only_the_measures_that_have_an_estimate():
    with pytest.raises(NotPublished, match="no estimate to plot"):
        plots.of_series(series(member(state="pending")))
