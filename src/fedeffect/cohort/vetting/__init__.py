"""Checks that turn a miscoded column into a refusal, where it would otherwise give a wrong number."""
