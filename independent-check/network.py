"""Network cuts, as routing rules in a network namespace of our own. Clients still reach every node."""
import os
import subprocess
import sys

FIRST_USER = 20000
INSIDE = "INDEPENDENT_CHECK_NAMESPACE"


def rules(*lines):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def enter_namespace():
    """Runs this program again in a fresh namespace. That needs root."""
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {INSIDE: "1"})
    rules("link set lo up", "rule add pref 100 lookup local", "rule del pref 0")


def cut(callers, callees):
    """Drops all that the callers send to the callees' ports, on old connections too. Returns the cure."""
    links = [f"pref 10 uidrange {caller.user}-{caller.user} ipproto tcp dport {port} blackhole"
             for caller in callers for callee in callees for port in callee.ports]
    rules(*(f"rule add {link}" for link in links))
    return lambda: rules(*(f"rule del {link}" for link in links))


def split(side, other_side):
    cures = [cut(side, other_side), cut(other_side, side)]
    return lambda: [cure() for cure in cures]
