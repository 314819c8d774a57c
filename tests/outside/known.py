"""Tells the findings that look like a known issue from new ones. Both break their promise.

An entry counts only while the README's known issues have its words, so a bug that returns after its fix is new.
"""

import re
from pathlib import Path

README = Path(__file__).resolve().parents[2] / "README.md"
UNCLEAR = r"aborted, but reads unclear \({}: declined\)"  # only if it said OK and changed nothing
ISSUES = [  # the engines, the finding, and words of the known issue
    ("mariadb postgres", "the I/O error of a failing disk", "A failing disk gives clients the server's own errors"),
    ("mariadb postgres", UNCLEAR.format("declined function"), "a payment that a function declines"),
    ("postgres", UNCLEAR.format("(guarded|declined alone)"), "postgres-declined-payment-reads-unclear"),
    (
        "rowstore",
        r"aborted, but reads unclear \(.*: not sent\), after an interrupted prep",
        "preparation was interrupted",
    ),
    ("rowstore mariadb postgres", "has just been replaced", "late-answers-make-two-members-pass-as-primary"),
    ("mariadb", "after a void change", "lost-primary-is-rebuilt-after-a-change"),
    ("mariadb", "after a crash at the end of an ALTER TABLE", "crash-at-the-end-of-an-alter-costs-the-rows"),
]


def issue(engine, finding):
    listed = README.read_text().partition("## Known issues")[2]
    fitting = (words for engines, pattern, words in ISSUES if engine in engines and re.search(pattern, finding))
    return next((words for words in fitting if words in listed), None)


def label(engine, finding):
    return f"known ({words})" if (words := issue(engine, finding)) else "NEW"
