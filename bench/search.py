"""The search for the highest rate that holds. It is the same for every system, and knows nothing of any.

Rates lie on a ladder whose steps are 5% apart. Short probes bracket the answer, and only a full run
confirms it, so a lucky probe cannot be reported.
"""

import math
from functools import partial

STEP = 1.05
ON_THE_LADDER = 120_000
LOWEST_RATE = 30


def rate_at(step):
    return round(float(f"{ON_THE_LADDER * STEP**step:.3g}"))


def step_near(rate):
    return round(math.log(max(rate, LOWEST_RATE) / ON_THE_LADDER, STEP))


LOWEST = step_near(LOWEST_RATE)


def bracket(holds, start, good=None):
    """The highest step whose rate `holds`, or the lowest step if none does. Strides double, and then halve.

    `good` is a step below `start` that is known to hold.

    >>> [rate_at(bracket(lambda rate: rate <= 31_000, step_near(start))) for start in (1, 30_000, 10**6)]
    [30600, 30600, 30600]
    >>> bracket(lambda rate: False, 0) == LOWEST
    True
    """
    bad, step, stride = None, start, 2
    while good is None or bad is None or bad - good > 1:
        if step == LOWEST or holds(rate_at(step)):
            good = step
        else:
            bad = step
        if bad is None:
            step += stride
        elif good is None:
            step = max(step - stride, LOWEST)
        else:
            step = (good + bad) // 2
        stride *= 2
    return good


def best_probe(holds, counts, start):
    """The count of connections that holds the highest step, and that step. A later count must beat the earlier.

    >>> best_probe(lambda count, rate: rate <= {8: 120_000, 16: 126_000, 32: 126_000}[count], [8, 16, 32], 0)
    (16, 1)
    """
    best, step = counts[0], bracket(partial(holds, counts[0]), start)
    for count in counts[1:]:
        if holds(count, rate_at(step + 1)):
            best, step = count, bracket(partial(holds, count), step + 3, good=step + 1)
    return best, step


def descend(step):
    """The rates to confirm, until one holds. Each lies further below the last, so that few full runs are needed.

    >>> list(descend(0))[:4]
    [120000, 114000, 104000, 89500]
    """
    stride = 0
    while (step := step - stride) >= LOWEST:
        yield rate_at(step)
        stride += 1


def seconds_until_normal(series, fault_at, rate, limit_ms):
    """From a fault to the start of two normal seconds in a row, since the one in which it fell may look normal.

    >>> series = [{"at_s": at, "rate": 100, "p99_ms": p99} for at, p99 in enumerate([5, 5, 800, 40, 5, 5], 1)]
    >>> seconds_until_normal(series, 1.5, 100, 10), seconds_until_normal(series, 1.5, 200, 10)
    (2.5, None)
    """
    after = [second for second in series if second["at_s"] > fault_at]
    is_normal = [second["p99_ms"] <= limit_ms and second["rate"] > 0.95 * rate for second in after]
    starts = [second["at_s"] - 1 for second, *pair in zip(after, is_normal, is_normal[1:]) if all(pair)]
    return round(max(starts[0] - fault_at, 0), 1) if starts else None
