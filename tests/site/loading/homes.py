"""A site's home with no node, and what its node would load and compile."""

from msgspec.structs import replace

from fedeffect.site.access.policy import open_policy
from fedeffect.site.copies import cohorts_folder
from fedeffect.site.home import SiteHome
from fedeffect.site.loading.loader import Loader
from fedeffect.site.omop.cohorts import Cohorts
from fedeffect.site.omop.offer import Offer


class Site:
    def __init__(self, folder, source, policy=None, *, is_refreshed=True):
        folder.mkdir(parents=True, exist_ok=True)
        self.home, self.policy = SiteHome(folder), policy or open_policy()
        self.home.configure(source, self.policy)
        self.restart()
        if is_refreshed:
            self.refresh()

    def restart(self):
        self.loader = Loader(self.home, lambda: self.policy)
        self.cohorts = Cohorts(cohorts_folder(self.home), self.loader.source, self.loader.store)
        return self

    def refresh(self, **rows):
        """As another process would."""
        return Loader(self.home, lambda: self.policy).refresh(rows)

    def set(self, **settings):
        self.home.configure(replace(self.home.source(), **settings), self.policy)

    def registration(self):
        return Offer(self.cohorts).registration(
            self.loader.source(), self.loader.store(), self.policy, bytes(32)
        )
