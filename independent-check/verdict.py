"""The last line and the exit code of every scenario. A breach is named by its number in promises.md."""
from collections import Counter


def conclude(breaches, check_is_sound):
    counts = sorted(Counter(rule for rule, _ in breaches).items())
    if counts:
        print("BREACH:", "; ".join(f"promise {rule} ({count} times)" for rule, count in counts))
        return 1
    print("held" if check_is_sound else "FAILED: the check itself")
    return 0 if check_is_sound else 2
