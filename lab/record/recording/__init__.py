"""Runs a cluster under traffic and faults, and writes every request and reply to a record."""
