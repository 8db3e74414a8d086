"""Checks the promises in docs/promises.md from the outside, from what clients asked and were told."""
