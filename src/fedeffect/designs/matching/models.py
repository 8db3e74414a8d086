"""Matching reads the shared score, through which one patient must not move every other's match."""

from fedeffect.designs import models


class Models(models.Models):
    reads_site_fits = False
