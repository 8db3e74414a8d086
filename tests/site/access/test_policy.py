import pytest

from fedeffect.site.access.policy import (
    POLICY_TEMPLATE,
    ROLES,
    Policy,
    PolicyError,
    Release,
    open_policy,
    read_policy,
    write_policy,
)


@pytest.fixture
def read(tmp_path):
    def run(text):
        (tmp_path / "policy.toml").write_text(text)
        return read_policy(tmp_path / "policy.toml")

    return run


def test_a_new_site_allows_nothing(read):
    assert read("") == Policy()
    assert read(POLICY_TEMPLATE) == Policy(Release(site_secret=True, seal=True))
    assert Policy().columns.roles("age") == ()


def test_a_column_has_only_the_roles_that_list_it(read):
    columns = read('[columns]\ncohort = [" Age"]\ncovariate = ["*"]\nnever = ["NAME"]').columns
    assert set(columns.roles("AGE")) == {"cohort", "covariate"}
    assert columns.roles("sex") == ("covariate",)
    assert columns.roles("name") == ()


def test_the_open_policy_allows_all_but_the_identifier(tmp_path):
    write_policy(tmp_path / "policy.toml", open_policy())
    columns = read_policy(tmp_path / "policy.toml").columns
    assert columns.roles("age") == ROLES
    assert columns.roles(" Patient_ID") == ()


def test_a_policy_of_an_earlier_release_still_opens(read):
    assert read("[release]\nmin_cell = 20\nmin_difference = 1").release.min_cell == 20


def test_the_noise_depends_on_the_site_only_if_its_policy_says_so(read):
    shared, own = (read(f"[release]\nsite_secret = {flag}").release for flag in ("false", "true"))
    assert shared.limits("v1", b"a") == shared.limits("v1", b"b") != shared.limits("v2", b"a")
    assert len({own.limits(*each).secret for each in [("v1", b"a"), ("v1", b"b"), ("v2", b"a")]}) == 3


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("[release]\nmin_cel = 50", "min_cell"),
        ("[colums]", "columns"),
        ("[release]\nmin_cell = 0", "min_cell"),
        ("[release]\nrows_per_entry = nan", "rows_per_entry"),
        ('[columns]\ncohort = "age"', "cohort"),
        ('[columns]\ncohort = ["Patient_Id"]', "patient_id"),
        ("[release", "not valid TOML"),
    ],
)
def test_a_mistake_is_named_and_never_guessed_at(read, text, cause):
    with pytest.raises(PolicyError, match=cause):
        read(text)


def test_a_copy_of_the_table_does_not_give_a_newly_enrolled_sites_noise(read):
    release = read(POLICY_TEMPLATE).release
    assert release.limits("version", b"one site's secret") != release.limits("version", b"another's")
    assert release.limits("version", b"one site's secret").secret != "version"


def test_a_local_networks_noise_follows_from_its_rows_alone():
    release = open_policy().release
    assert release.limits("version", b"one site's secret") == release.limits("version", b"another's")
