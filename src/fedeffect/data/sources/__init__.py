"""Reads a table, from any supported file or database, as columns with the network's names and codes.

A site reads its patients with this, and an analyst her own file of profiles. No coordinator imports it.
"""
