"""What a site of OMOP tables does before it registers, for `head_start`."""

from pathlib import Path

from fedeffect.data.omop import loader, survey  # noqa: F401  so that the sites' processes share them
from fedeffect.data.sources.source import Source
from fedeffect.identity.home import write_toml
from fedeffect.site.access.policy import open_policy, read_policy
from fedeffect.site.copies import cohorts_folder
from fedeffect.site.home import SiteHome, SiteSettings
from fedeffect.site.loading.loader import Loader
from fedeffect.site.omop.cohorts import Cohorts
from fedeffect.site.omop.offer import Offer


def load(folder: Path, source: Source, policy_file: Path | None) -> None:
    """Leaves a store, its manifest and its survey, as in a site's home."""
    folder.mkdir(parents=True)
    home, policy = SiteHome(folder), read_policy(policy_file) if policy_file else open_policy()
    write_toml(home.settings_file, SiteSettings(source, local_network=True))
    (loading := Loader(home, lambda: policy)).refresh()
    Offer(Cohorts(cohorts_folder(home), loading.source, loading.store)).survey(
        loading.source(), loading.store(), policy
    )
