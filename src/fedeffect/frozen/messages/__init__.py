"""Requests and summaries: their layouts and checks, and the encodings and models that they describe.

Sites, coordinators and auditors all run this. It sees only what crosses the network, and never a site's
table.
"""
