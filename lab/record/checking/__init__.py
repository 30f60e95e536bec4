"""Holds a record against the promises. It shares only `world` with the recorder, and no code with depot."""
