"""The version of the statistics.

A published estimate must recompute bit for bit. So a release that changes a bit or a word of one raises this,
and first copies the code of the last method into `fedeffect_frozen`.
"""

METHOD = 8
