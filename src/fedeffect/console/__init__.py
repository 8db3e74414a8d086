"""How results read: the web console's pages, the report, and the wording that the terminal shares.

All of it is pure. `pages` turns messages into self-contained HTML, which a coordinator serves.
"""
