import os
import tempfile

from checks import DOUBLED, check, expect, expect_doubled, report
from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
from pgspecial.main import PGSpecial
from prompt_toolkit.document import Document

os.environ["XDG_CONFIG_HOME"] = tempfile.mkdtemp()
db = PGExecute(database="whatif", user="whatif", host=os.environ["PGHOST"], port=os.environ["PGPORT"])


def run(text):
    return [list(row) for _, rows, *_ in db.run(text, PGSpecial()) for row in rows or []]


@check
def scenario():
    """reads a scenario"""
    expect_doubled(run(DOUBLED))


@check
def completion():
    """completes tables and columns"""
    completer = PGCompleter(smart_completion=True)
    for refresh in CompletionRefresher.refreshers.values():
        refresh(completer, db)
    for text, word in [("SELECT * FROM rev", "revenue"), ("SELECT * FROM plans WHERE ra", "rate")]:
        assert word in [found.text for found in completer.get_completions(Document(text), None)], text


@check
def describing():
    r"""`\d`, `\dt`, `\dn`, `\du` and their kin"""
    expect([row[0] for row in run(r"\d+ plans")], ["plan_id", "name", "rate"])
    expect([row[1] for row in run(r"\dt+")], ["calls", "plans", "revenue"])
    for command in "d dv dm ds di dn+ du+ df dT dD dx db dp ddp dE l".split():
        run("\\" + command)


report("pgcli", "pgcli")
