"""Marks a function as a case. It returns what it saw, which must match the pattern `expected`.

`namespace` is an option of `unshare`, for a case that needs a network or mounts of its own.
"""
CASES = {}


def marker(verdict):
    def mark(name, expected, namespace=None):
        def register(function):
            assert name not in CASES, f"two cases are called {name}"
            CASES[name] = (function, expected, namespace, verdict)
            return function
        return register
    return mark


open_bug = marker("fails as expected")
mended = marker("holds")
as_stated = marker("is as the fault model states")
