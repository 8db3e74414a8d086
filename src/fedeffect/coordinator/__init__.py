"""A coordinator: it serves sites and readers, and drives its share of the studies.

To follow a study: `study_desk` queues it, `driver` decides when it moves (by `admission`, `patience`
and `rounds`), `stages` writes each move, and `site_desk` hands out its rounds and takes the answers.
"""

from fedeffect.coordinator.node import found, serve

__all__ = ["found", "serve"]
